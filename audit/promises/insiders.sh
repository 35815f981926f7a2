#!/usr/bin/env bash
# Attacks that need a client which breaks the rules, on real relays: crates/cli/tests/relays/hostile/insiders.rs.
# It needs Cargo and the whole repository, and checks the debug build of that, whatever BINARIES are given.
set -uo pipefail
cargo test --workspace --locked --features planted-bugs --test relays --no-run 2>/dev/null || { echo "FAILED to build"; exit 2; }
log=$(mktemp -t hawser-insiders-XXXX) failed=0
trap 'rm "$log"' EXIT
while read -r row test; do
  cargo test --workspace --locked --features planted-bugs --test relays -- --ignored --exact "hostile::insiders::$test" >"$log" 2>&1 </dev/null
  if grep -q '^test result: ok. 1 passed' "$log"; then
    echo "held    $row: ${test//_/ }"
  else
    echo "BROKEN  $row: ${test//_/ }"
    grep -A3 'panicked at' "$log" | sed 's/^/        /'
    failed=1
  fi
done <<LIST
D79 nothing_is_encrypted_for_a_device_that_the_sender_is_revoking
D79 nothing_is_encrypted_for_a_device_whose_departure_is_in_the_log
D86 a_replay_under_a_later_key_costs_its_sender_no_message
D86 a_key_package_that_a_member_takes_from_the_log_still_admits_its_newcomer
D87 each_victims_gap_names_the_poisoner
D98 a_thief_who_asks_for_every_epoch_gets_none_from_before_the_phones_seat
D98 a_removed_device_can_neither_ask_nor_open_what_a_victim_is_handed
D98 a_mask_for_a_member_that_never_returns_leaves_the_disk_after_sixty_days
D100 thieves::a_device_that_has_seen_a_revocation_neither_adds_nor_writes_to_the_thiefs_new_phone
D112 a_device_that_is_misled_about_seniority_as_it_rejoins_shows_another_code
D115 a_gap_that_does_not_fit_in_its_victims_memory_waits_in_its_store
LIST
exit $failed
