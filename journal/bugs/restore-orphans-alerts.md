# After a restore, newer alerts never ended

**Found by** the independent model tester `use` (`restore_orphans_alerts`).

**How it showed.** A flood began after the backup. After the restore it got a second alert, and only that one ended at the webhook.

**Cause.** Open alerts were kept only in the store, and an alert's id depends on its first window, whose result was gone.

**Fix.** Each planner copies the open alerts to its disk after events, at most once a second. In a new epoch it waits for alerts to catch up, and then has the alerter end those that are not open, with the reason `restored`.

Putting the old alerts back as open was rejected. The alerter goes through the windows since the backup again, and would have cleared each alert in a window before it began.

**Cost.** While events flow, each planner reads the alerts' states and syncs a file once a second. An alert that starts in the store's last second may be missed, and a planner that was down may end one twice.

**Tests.** `RestoredTest.EachAlertThatBeganSinceTheBackupEndsOnce`.
