# Tests fail on a busy host

**Found by** CI, and by runs beside load. Both causes below are fixed, and [two limits](#what-is-left) stay.

## `status` calls busy nodes unresponsive

**How it showed.** With seven clusters and three fault tests on three shared cores, two fault tests stopped with "did not recover in 90 s", and one never learnt the protocol level. One of those clusters delivered 16 windows in a row within 6.4 s, nearly all exact, for half of that time.

**Cause.** The tests wait until `status` shows every node as up at once. It gave a local node 600 ms to answer, where a remote one has 2 s. Users were told to repair healthy nodes, too.

**Fix.** While a local process runs and has not answered, `status` waits for up to 2 s. A dead one still costs 600 ms.

**Cost.** `status` takes 1.4 s longer beside a paused or hung process. The three runs above were not repeated under the same load. They also found etcd silent, which this does not change.

**Test.** `test_a_node_that_lacks_cpu_time_for_a_second_is_up`.

## `catch_up_test` times its pauses by one result

Each pause began half a window after a result came, so a result that was 1.5 s late moved the pause past the close that it must cover. The test was at fault, as such a result is still on time.

It now takes the windows' closes from its promptest result. With two results held back by 2 s, the old test failed and the new one passed. The pauses' lengths and the assertions are the same. A result that is 3 s late can still fail it.

We first guessed that the switch lacks the CPU time to catch up. But the old test passed with seven copies on one core.

## What is left

- In that overload, two more runs failed as `late`, and one of them named switches that no fault had struck. A starved host is a fault that no run lists, so the fault tests need cores of their own.
- `short` requires that 95% of the results with rows are exact in queries that the surge misses. It judged 57 to 64 of those beside moderate load, and 26 to 45 beside more. Below 40, two [throttled results](bystander-throttled-in-takeover.md#what-is-left) fail it. None was throttled in those six runs, or in four of `zones`.
