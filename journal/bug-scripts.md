# Every outside bug script, on the final build

Independent model testers wrote a script for each bug that they found. The scripts are not part of the project, which has its own test for each fix.
A script exits with 0 if its bug is gone, 1 if it shows, and 2 if the script itself fails. Each also has a control, which should never show the bug.

All 93 ran on 54cd9bac, with and without their controls, about 13 at a time on eight cores. 88 exited with 0 both ways.

## The others

| script | exit status; control | why |
|---|---|---|
| `bridge_counted_twice`, `own_packets_dropped` | 2; 0 | They give a `LINUX_SLL` capture, which is now refused. [Checks as strict](replaced-tests.md) replace them. |
| `store_outgrows_retention` | 2; 2 | It waits for an expired result to get 410, but the history now answers for it. A copy with `[history] keep = "0s"` exited with 0: the store shrank from 196 to 190 MB in its last 40 s. |
| `steady_lag_410` | 2; 0 | It needs planner 0 to win the first election, and another won, also in a second try. It exited with 0 on c54366f8. |
| `top_in_flood_stalls` | 1; 0 | One result took 6.5 s on those crowded cores. With four cores of its own, it passed three runs of three, and the last one's slowest result took 1.4 s. |

## Those that passed

`upgrade_ghost_queries` upgraded from 0.6.0. `old_backup_blinds` ran with its monotonic clock moved ahead, [for libfaketime's sake](bugs/allocator-hangs-under-faketime.md).

- **answers:** `above_average_blowup`, `coarse_drops_victim`, `divided_top_share`, `join_never_answers`, `previous_before_capture`, `size_cut_late`.
- **changes:** `costly_join_stops_all`, `drain_lost_on_move`, `drained_previous`, `paused_planner_replays`, `renamed_switch_refused`, `replaced_streams_stall`, `reused_name_reverts`, `scheduled_drain_blocks`, `wide_result_crash_loop`.
- **clients:** `alerts_jam`, `backlog_stalls_planners`, `change_200_on_failure`, `cut_planner_pages`, `end_overwritten`, `history_gaps`, `oldest_race`, `paused_planner_replays`, `pending_fill_limit`, `readd_no_end`, `receipt_short`, `run_rows`, `status_misses_switch`, `status_without_store`, `steady_lag_no_fault`, `timeout_ignored`, `tokenless_blocks_changes`, `webhook_early_413`, `webhook_slow_batch`, `why_whitespace`.
- **cluster:** `all_clocks_ahead`, `capture_rule`, `dead_switch_mutes_alerts`, `fast_boot_spends_future`, `local_switch_vouches`, `mpls_hides_drops`, `same_name_evicts_switch`, `tunnel_hides_drops`.
- **inputs:** `backlog_drops_unmarked`, `core_port_tie`, `core_ports_without_effect`, `damaged_stream_ignored`, `dated_pieces_split`, `deleted_pieces_forgotten`, `drops_at_the_end_unmarked`, `empty_piece_hides_gap`, `first_window_of_1970`, `growing_capture_ignored`, `identical_flood_dropped`, `link_returns_unheard`, `missing_piece_unmarked`, `mpls_counted_twice`, `pipe_in_folder_hangs`, `pppoe_counted_twice`, `previous_after_long_loss`, `query_run_across_gap`, `reopen_crosses_window`, `rotation_during_replay`, `segments_counted_twice`, `snap_counted_twice`.
- **operator:** `down_during_up`, `down_kills_strangers`, `old_backup_blinds`, `pair_deadlock`, `quota_after_outage`, `restore_as_root`, `restore_undone`, `trust_disk_fails`, `up_wipes_deployment`, `upgrade_ghost_queries`, `watch_across_restore`, `window_edit`.
- **outside:** `inbound_filter_loses_first_burst`, `size_piece_lost_exact`, `thousands_comma`, `webhook_at_in_password`, `xdp_drops_exact`.
- **record:** `new_stream_node_stalls`, `stream_clock_behind`.
- **use:** `dry_run_occupies_planners`, `live_rate_cap`, `missing_switch_silences_alert`, `two_way_capture`.
