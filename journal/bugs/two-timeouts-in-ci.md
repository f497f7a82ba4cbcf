# Two tests timed out in one run of CI

Open. Both failed at acc156a1, and had passed on the same product code half an hour before. Neither was traced or changed.

- `test_the_loss_of_a_zone_in_a_surge`: 35 s after its last fault, no planner answered `GET /v1/queries/NAME` in time. Results were still arriving. Two builds at the lowest priority shared the machine and its disk just then, which they should not have.
- `test_a_leader_whose_large_packets_are_lost_gives_way`: no large write went through within 30 s. It has since been [traced and fixed](leader-elected-behind-bad-link.md).

A third failed later in that run, and was not traced either: in `test_a_move_outlasts_a_restore_though_the_old_process_still_runs`, the old process exited with 0 where it must give 2.
