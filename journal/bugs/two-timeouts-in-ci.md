# Two tests timed out in one run of CI

Both failed at acc156a1, and had passed on the same product code half an hour before. A third failed later in that run. Each was a bug in the product.

- `test_the_loss_of_a_zone_in_a_surge`: 35 s after its last fault, no planner answered `GET /v1/queries/NAME` in time. [Such requests waited for the store in turn](query-reads-wait-in-turn.md), and two builds shared the disk just then.
- `test_a_leader_whose_large_packets_are_lost_gives_way`: no large write went through within 30 s. It has since been [traced and fixed](leader-elected-behind-bad-link.md).
- `test_a_move_outlasts_a_restore_though_the_old_process_still_runs`: the old process exited with 0 where it must give 2. It had [missed the restored plan](old-process-misses-restored-plan.md).
