# The last checks of 0.7.0

These checks are of 7f0fa003, unless they name a later commit. Some ran on 57369e13, which differs only in `history --key`, `query run`, one error's text and tests.

## Stored data, and a fresh clone

A tester's script had 1f5320cc write a store, a backup, an archive and PostgreSQL's tables. The final code opened each whole, and open alerts kept their ids.
`make demo` worked in a fresh clone, on a machine that already had the packages.

## A new record

A model tester who wrote none of the code recorded four runs with faults on 57369e13, with seeds 28101 to 28104 and 39,373 results. No exact result was wrong, and the budget held.
The machine was overloaded, and some results were late. The run with outages also named healthy switches, and ended with thousands of events missing at a client and a webhook. With enough CPU, the same seed on the final code delivered all 45,540 events, so that was probably a backlog. That run broke two rules 18 times, about a result for each window and `last_window`. In other runs, such breaks came from outdated rules of the checker; these were not traced.

## Every outside bug script

All 246 scripts ran once on 57369e13, without their controls. They ran 29 at a time beside a build, on 32 overloaded cores. 224 exited with 0. [bug-scripts.md](bug-scripts.md) explains the statuses.

| script | status | why |
|---|---|---|
| `affected_covers_all_keys`, `election_among_far_nodes` | 1 | These are [known issues](../docs/known-issues.md). |
| `edit_forfeits_reservation` | 1 | The bug [showed](bugs/edit-forfeits-reservation.md#left-open). A second run, with more CPU, passed. |
| `earlier_takeover_late` | 1 | A result took 6.85 s. The script needs six cores of its own, and had none. |
| `top_in_flood_stalls` | 1 | It is timed. It passed on the final code with more CPU. |
| `why_shuts_out_operators`, `unread_replies_fill_memory`, `live_rate_cap`, and `paused_planner_replays` in changes | 2 | Their set-up failed. Each passed on the final code with more CPU. |
| `paused_planner_replays` in clients | none | It was stopped after 15 minutes, with no verdict. |
| `renamed_switch_refused` | 1 | It expects a renamed switch to join by itself. That now needs `node add --replaces`, as it let a newcomer evict a dead switch. |
| `discard_and_drain_wait_for_each_other` | 1 | It [cannot judge its fix](replaced-tests.md#testers-scripts-that-cannot-judge-their-fixes). |
| `history_prefix_key_hides_doubt`, `query_show_sends_escapes`, `prune_removes_anothers_query`, `long_labels_kill_planners`, `bridge_counted_twice`, `own_packets_dropped` | 2 | Their input is now refused. Their [stand-ins](replaced-tests.md) were not run again. |
| `divided_top_share`, `alerts_jam` | 2 | Equal captures and long labels are now refused. Copies with `--repeats count` and with labels of 2 KiB passed, the latter on a second run. Nobody reviewed them, and the latter is weaker. |
| `steady_lag_no_fault` | 2 | Its labels are refused. A copy with more queries could not keep up, and gave no verdict. |
| `store_outgrows_retention` | 2 | The history answers for expired results. A copy without history gave no verdict either. |

These passed, of the scripts that showed bugs in 1f5320cc:

- **clients:** `certain_alert_goes_quiet`, `cut_planner_refuses_new_token`, `errors_name_hosts`, `events_keep_dropped_labels`, `explain_shows_other_customers`, `late_revoke_kills_new_token`, `long_reply_header_kills_planners`, `long_trailer_kills_planner`, `new_key_column_clears_alert`, `owner_ignores_read_token`, `removed_query_hands_over_alerts`, `why_answers_for_another_window`, `why_refuses_key_after_edit`.
- **counting:** `host_has_two_entries`, `partial_omits_switch`.
- **deadlines:** `backlog_while_switches_down`, `restart_mutes_suspects`, `second_takeover_late`, `short_window_watch_late`, `slow_switch_degrades_unnamed`, `small_attack_beside_surge`, `takeover_blinds_earlier`.
- **deployment:** `claimed_count_spends_budget`, `drained_cluster_cannot_undrain`, `expiry_comes_unwarned`, `frozen_switch_host_drags_time`, `hung_disk_is_never_lost`, `lower_limits_blame_switches`, `moved_back_switch_keeps_site`, `moved_switch_stays_out_after_restore`, `new_authority_names_no_host`, `newcomer_evicts_dead_switch`, `policy_drains_answering_switch`, `removed_switch_joins_by_itself`, `rename_forgets_core_ports`, `reordered_etcd_founds_new_store`, `restore_drops_acknowledged`, `restore_revives_moved_from_host`, `revoked_key_holds_connections`, `switch_fills_others_memory`, `upgrade_kills_leaving_switch`, `wrong_boot_clock_ends_host`, `zone_lost_link_by_link`.
- **inputs:** `added_long_query_loses_window`, `backup_counts_twice`, `blank_addresses_skip_checks`, `bridge_and_port_count_twice`, `brief_xdp_program_unseen`, `few_twins_hide_flood`, `flood_in_doubled_mirror`, `gone_interface_blinds_others`, `link_to_piece_counts_twice`, `lost_piece_taken_as_empty`, `merged_frames_give_false_rows`, `merged_segments_count_once`, `overlapping_pieces_count_twice`, `overload_loses_upper_bounds`, `ring_of_two_ports_short`, `routed_copies_count_twice`, `transit_counts_twice`, `xdp_tap_merged_frames`, `xdp_veth_drops_unseen`, `xdp_veth_loses_vlan`.
- **keeping:** `archive_off_alarm_stays`, `discard_loses_alert_end`, `discard_mutes_earlier`, `dropped_planner_loses_history`, `history_restored_nowhere`, `long_query_stalls_restore`, `other_cluster_wipes_history`, `shown_table_query_refused`, `stop_expires_history`, `upgrade_shortens_alert`.
- **language:** `coarse_earlier_catches_nothing`, `coarse_long_stays_coarse`, `customer_sums_lose_lower_bounds`, `earlier_fills_store`, `long_previous_never_grows`, `warmup_blinds_earlier`, `zero_limit_mutes_suspects`.
- **limits:** `flood_throttles_inspection`, `full_cluster_refuses_inspect`, `long_key_stops_changes`, `long_key_stops_history`, `refused_dry_run_blocks_others`, `slow_answer_hangs_webhook`.
- **record:** `earlier_keeps_fewer_rows`, `hourly_sum_has_no_rows`, `joining_switch_wipes_long_window`, `long_previous_misreads_drains`, `paused_node_spoils_earlier`, `removed_switch_leaves_too_soon`, `repeated_drain_refused`, `scenario_outage_undercounts_long_window`, `slow_links_clog`, `stop_blinds_earlier`.
- **reports:** `bits_per_second_wrong`, `empty_cell_is_null_label`, `empty_table_added_silently`, `header_error_hidden`, `history_unix_time_empty`, `leading_zeros_dropped`, `mask_column_ignored`, `ordinary_export_refused`, `surplus_comma_shifts_cells`, `table_ipv6_unwarned`, `table_within_limit_refused`, `token_file_blames_planner`, `unit_spelling_misleads`.
- **services:** `carpet_bombing_never_blocked`, `ended_attack_pages`, `fragmented_reflection_unblocked`, `hangup_leaves_block`, `hung_postgres_unreported`, `postgres_hides_drained`, `pulse_blocks_good_port`, `restarted_blocker_idles`, `restore_doubles_windows`, `short_attack_pages_nobody`, `wide_result_stops_postgres`, `woken_planner_fires_ended_alert`.
- **stress:** `budget_mismatch_unnoticed`, `large_results_delay_alerts`, `outage_forfeits_reservation`, `payload_query_blinds_others`, `planner_publishes_refused_plan`, `slow_filter_blocks_changes`, `tables_outgrow_memory`, `untrained_admits_all`.
- **use:** `baseline_example_misses_flood`, `downloads_hide_slow_connections`, `drain_goes_unmentioned`, `first_query_vanishes`, `history_key_drops_alerts`, `history_skips_long_windows`, `new_every_loses_packets`, `restore_drops_archived_history`, `restore_orphans_alerts`, `silent_port_misses_dead_link`, `sudden_crowd_missed`, `table_edit_cannot_be_undone`, `table_edit_clears_alert`.

These passed, of the earlier ones:

- **answers:** `above_average_blowup`, `coarse_drops_victim`, `join_never_answers`, `previous_before_capture`, `size_cut_late`.
- **changes:** `costly_join_stops_all`, `drain_lost_on_move`, `drained_previous`, `replaced_streams_stall`, `reused_name_reverts`, `scheduled_drain_blocks`, `wide_result_crash_loop`.
- **clients:** `backlog_stalls_planners`, `change_200_on_failure`, `cut_planner_pages`, `end_overwritten`, `history_gaps`, `oldest_race`, `pending_fill_limit`, `readd_no_end`, `receipt_short`, `run_rows`, `status_misses_switch`, `status_without_store`, `steady_lag_410`, `timeout_ignored`, `tokenless_blocks_changes`, `webhook_early_413`, `webhook_slow_batch`, `why_whitespace`.
- **cluster:** `all_clocks_ahead`, `capture_rule`, `dead_switch_mutes_alerts`, `fast_boot_spends_future`, `local_switch_vouches`, `mpls_hides_drops`, `same_name_evicts_switch`, `tunnel_hides_drops`.
- **inputs:** `backlog_drops_unmarked`, `core_port_tie`, `core_ports_without_effect`, `damaged_stream_ignored`, `dated_pieces_split`, `deleted_pieces_forgotten`, `drops_at_the_end_unmarked`, `empty_piece_hides_gap`, `first_window_of_1970`, `growing_capture_ignored`, `identical_flood_dropped`, `link_returns_unheard`, `missing_piece_unmarked`, `mpls_counted_twice`, `pipe_in_folder_hangs`, `pppoe_counted_twice`, `previous_after_long_loss`, `query_run_across_gap`, `reopen_crosses_window`, `rotation_during_replay`, `segments_counted_twice`, `snap_counted_twice`.
- **operator:** `down_during_up`, `down_kills_strangers`, `old_backup_blinds`, `pair_deadlock`, `quota_after_outage`, `restore_as_root`, `restore_undone`, `trust_disk_fails`, `up_wipes_deployment`, `upgrade_ghost_queries`, `watch_across_restore`, `window_edit`.
- **outside:** `inbound_filter_loses_first_burst`, `size_piece_lost_exact`, `thousands_comma`, `webhook_at_in_password`, `xdp_drops_exact`.
- **record:** `new_stream_node_stalls`, `stream_clock_behind`.
- **use:** `dry_run_occupies_planners`, `missing_switch_silences_alert`, `two_way_capture`.

## After the later fixes

On 8417565a, what 1f5320cc had stored opened whole again, and its planners and `watch` read the new results, both in a mixed cluster and after a step back.
On 6c4d9d81, another model tester recorded 47,726 results under 326 faults, in 11 runs. Only [a moved switch](bugs/moved-switch-is-two-keys.md) gave a wrong answer. Its cores were shared, and the late results of two runs were not traced.
Each fuzzer ran unchanged for 1,500 to 4,500 s of CPU time after its last find, on commits up to cbda9f30.
