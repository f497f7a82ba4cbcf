# Alerts before the close

## The problem

At their defaults, FastNetMon reported a flood of 50 times the threshold in 0.71 s, and 0.7.0 took 1.57 s, against a floor of 0.06 s. Nearly all of that was waiting for the window to close.
[Notices](early-alerts.md) had removed the wait for a slow switch, but not that one. A count under a key's name is a lower bound at any moment, so the proof was there, and only had to reach a stream node.

## What was chosen

| question | chosen | others, and why not |
|---|---|---|
| How does the pipeline notice a key? | After a list of updates is counted, one in up to 32 is compared with its region's step, and its slot is noted. The agent reads the noted slots every 30 ms. | A test in each vector needs a step for each lane, which is one more gather, in code that was being rewritten. A scan of all rows would be a shortcut that no chip has. |
| Who gets the digests? | The query's owner, which knows the keys that have alerts. | A few lookouts, as for the preview. Each would need up to 40% of its share. |
| How are ordinary heavy keys kept out? | The agent remembers each noted key's count in the last window, and tells only of one at twice that pace, or with a quarter of the threshold. | A step that is high enough to do that alone would hide a thin attack. |
| How is the rest of a thin attack found? | At an eighth of the threshold, the owner has every switch follow the key. Each then sends it as often as its credit allows. | Polls timed by the key's rate. They need fewer tuples, but a round trip for each wrong guess, and an estimate of the start. |
| How is a proved key silenced? | It is no longer followed, and no longer leaps. | A list of keys with alerts in each request. |
| What proves the row? | The query's own steps, over that key's row with no upper bounds, and any rows for all else. | A list of templates. |
| May it pass an earlier result? | Yes, up to two of the same version, for a key that has no alert. The event says so, and those results leave the alert alone. | Waiting. With a switch 2.4 s slow there is nearly always such a result. Passing for keys that have alerts would need the holds of windows that are not judged yet. |
| What keeps a suspicion apart from the certain event of its window? | Its `window` is one less. | An id of its own. Its `end` would then come after the certain `start`, and be the last word on the victim for a receiver that goes by key. |
| Which value does a suspicion take for the joined count? | What the key has under its own name. | The cell's total, which is an upper bound, and so would hide most victims behind their neighbours' data. |

Queries with `group_alerts_by` wait for the close. An alert has one event in a window, so an early start would list a carpet's first net, and put off the others by a window.

## What went wrong

- **A rate is no credit.** The first requests gave each switch a rate. A node that was paused then took in several seconds' digests at once, and simulator seed 2000010 had 753 tuples in a second, of 752.
  Now a switch may send only so many beyond the last that the node has heard.
- **A twentieth was kept free all the time,** though at most half of that can arrive unasked. A run of the fault test `short` then had 29 of 31 results exact beside the surge, where it needs 95%. The host was overloaded, so that may not have been the cause.
  Now only the open credits are kept free, and they are renewed only while a third of the share is.
- **The `window` of a suspicion misled two of our own readers.** The page linked it to the result before the attack, and a test looked the key up there. Both now use `since_window`, and the changelog tells receivers to.
- **A suspicion made every peak inexact,** so the page showed each attack's length as a lower bound. Its own window's row now replaces it.
- **The step was a quarter of a switch's share at first.** Of the 248 digests in a calm window, 112 had under a 512th of the threshold, so it is now a half.

## Measured

MEASURED

## What stands in the way

- A thin attack of a few hundred packets in all is noticed late, as the emulator tests one update in 32. At one full-size switch, two of six thin victims were never noted, with 70 packets and 4. The other four were noted before half of their time to the threshold, and had their whole share under their names.
- With more switches than a twentieth of a node's share, no switch gets a credit. At 31,250 tuples a second that is 1,562 switches.
- Distinct counts, `every`, and keys by `switch` or `site` have no digests. The last two need only more code. A distinct count needs its pairs, and each look at a sample adds to its chance of error.
- While a switch is slow, 4 of the 16 stock kinds cannot be certain before it answers, as it could refute them.
- Live switches compare their samples as of their last digests, which can be 0.2 s apart. That finds transit a little less surely than whole windows do, and it is tested only with planted samples.
