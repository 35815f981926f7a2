# The check, status and alerts cover what browsers see

## The problem

A relay whose certificate for browsers had expired passed `relay --check`, was `ready` in status, and raised no alert. No browser could connect to it.

Reading through all that a relay loads found more of the kind. That certificate could be not yet valid, or for another host, or never shown, as the node's address had no
DNS name. `web.root` could be a folder with no app in it. And three mistakes were misnamed: an expired certificate was "not this federation's", a certificate file with no
certificate in it was blamed on the key, and a key of another certificate got only the TLS library's name for the error.

## The choice

One function judges the certificate's dates and host. The check, `/status`, `hawser admin status` and the metrics all use it, and two alerts watch those.

- **Refusing to start, or to be ready,** was rejected. Command-line devices and peers do not use that certificate, and such certificates tend to expire together, so a failed
  renewal would stop the whole cluster. So the check warns, and still exits with 0.
- **The notice is 10 days,** and not the 30 of a node's own certificate. A 90-day certificate is usually renewed with 30 days left, which would raise the alert every time.
- **Trust in the issuer is not judged,** nor is a missing intermediate certificate noticed. Only the browser knows its roots.

The unit had a like fault: systemd resets the mode of `/var/lib/hawser` to 0755 at each start, undoing the guide's 700. It now sets `StateDirectoryMode`. That was found by reading, and not run under systemd.

**Tests.** `the_check_status_and_metrics_tell_of_a_certificate_that_browsers_refuse` and `the_check_names_the_file_and_the_mistake`, which fail on 0.1.0, and `the_unit_keeps_its_folders_private`.
