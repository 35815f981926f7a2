# The bindings ignore the device's `disappear` setting

Bug: VA8

Found by: the independent test of the clients at `414cbc76`.

Open: The bindings ignore the device's `disappear` setting.

**How it showed.** The bindings ignore `disappear`, and a client on a relative path dies when its program changes directory.

**Not reached.** No fix has been tried.

**Test.** [`va8_va11_python_on_a_shared_folder.py`](../../audit/bugs/clients/va8_va11_python_on_a_shared_folder.py), expected to fail.
