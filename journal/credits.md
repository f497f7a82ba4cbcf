# Credits, shorter requests and slow links

**The problem.** In `kestrel-1000-wide`, marks and headers were 46% of a node's intake, 48% of the budget was idle while results were throttled, and requests took 1.39 GB a window
(seed 601, five windows from cold). A grant cut an answer short, and the asks that it left were sent again. On slow links, [pulls clogged](bugs/clogged-links.md).

**Method.** Virtual time, seed 601, one run each. *An eighth* is 40 nodes with the queries of every eighth owner, all 1,000 switches, recorded plans and five cached windows.
Its answers were not checked; those of the small scenarios were. The tables are all with the scheduler of seven ranks, which has since been replaced.

| an eighth | exact, of all | marks, headers | idle | requests a window: pulls, pins |
|---|---|---|---|---|
| grants | 86.7% | 24.3%, 16.8% | 37% | 133 MB, 63 MB |
| credits, with no answer cut at its credit | 89.9% | 22.6%, 13.1% | 34% | 133 MB, 66 MB |
| credits, with some cut | 89.7% | 24.0%, 15.3% | 36% | 140 MB, 65 MB |
| and numbered keys, patience, and room left for other runs' grants | 89.0% | 23.3%, 14.5% | 34% | 104 MB, 39 MB |

The targets were under 10% idle, and 38 MB for an eighth. **Both are missed.**

## Credits

The switch works out a whole answer, sends what the credit covers, and queues the rest under a ticket that serves once. The node hands an answer to its run only when the
report calls it finished, so a queued one is never silence. After any loss the answer begins anew, because a second answer may differ from the first. The mark holds a state
for each request and one count. A count for each request would have been headers under another name. The budget now counts its second in steady time, which saves 40 ms a turn.

**The wrong guess was that a run should ask without limits.** A list that is cut off tells a run its price after one round trip, and naming keys depends on that.

| attack rows named, % | `small-surge` | `small-hostile` |
|---|---|---|
| grants | 72.8 | 51.6 |
| whole rounds, built against the run's allowance | 38.6 | 17.5 |
| rounds begin with a grant, and every request leaves room for others | 48.7 | 27.4 |
| only what exceeds a grant leaves room; runs that cannot finish keep to twice their grant | 56.8 | 35.5 |
| so do runs that were throttled in the last window | 68.9 | 46.9 |
| such runs' answers end at the credit (kept) | 71.3 | 54.5 |

The exact shares stayed within one point. So asks keep the limits that their reader plans. A run that will finish gets its answers whole, and a limit is lifted where that makes an answer whole.

**Why marks did not fall.** A node still pulls each switch 14 times a window. The likely cause is that the scheduler begins a round whenever four tuples a switch are free, and that every part of a query has
its own rounds. [The first was the cause](rounds.md). The idle share is the cluster's, so it also counts nodes that have little to do.

## Requests

One mechanism covers pins, first questions, tightenings and known elements: a node numbers keys, and spells each out to a switch once. Default fields are left out, and a list that equals the last is one byte.
Lists of changes for each tap would have covered only pins, and needed acknowledgements, which are tuples. A switch that has missed a key loses that message's pins for a window.

It saved 30%, where 70% was expected, and the rig's switches and stream nodes took a third and a fifth more CPU, on a busier machine. By arithmetic, the fixed part of a pull is 75 bytes, so 14 pulls alone exceed the target.
Pins still take 6 bytes each. The guess was that keys of single switches filled the book, but numbering only keys that go to many switches changed nothing (141 MB before, 143 after).
Left to try: parts that stay on one node, so that their keys are known; times as differences; fewer pulls.

## Slow links

| change | why |
|---|---|
| A late pull's answers are queued. | It was thrown away and sent again. Its report takes the place of the one with only a clock, so the budget assumes no more. The switch must have agreed with the cluster's time in the last 30 s. |
| Waits grow by twice the recent lag, of the link or of the median link, up to 1.5 s. | A node at the back of the queues took itself for cut off. |
| While most switches owe an answer, only four are probed at a time, until a probe is answered promptly. | Without this, a round of 1.2 s still collapsed, under the probes. |

With 16 nodes and 50 switches, a round that takes each link 1.2 s is now exact and sets off no takeover. The edge was 0.8 s. At 1.5 s the test still fails.
A node that is cut off just after its links were slow is replaced up to 1.5 s later.

One more rule was undone: that a node with slow links does not outrank a live owner. In the simulator, an owner that had lost the store then made a result late.
The rig's `--link-mbit` gave no figures: at 1 to 50 Mbit/s its runs gave no results, before the change or after, as the first plan came too late. [Later work](bugs/clogged-links.md) mended that, and moved the edge to 1.5 s.

## The grid, on paper

A node has 31,250 tuples a second, and pulls each switch 14 times a window. A pull and its report take 19 µs over TLS, half at each end. Requests are 3.6 kB for each node and switch, and 5.5 kB with packets' headers.

| switches, with 320 nodes | marks, of a share | a node's sockets, CPU a window | a node sends | a switch receives | connections |
|---|---|---|---|---|---|
| 1,000 | 15% | 0.13 s | 15 Mbit/s | 4.7 Mbit/s | 320,000 |
| 2,000 | 30% | 0.27 s | 29 Mbit/s | 4.7 Mbit/s | 640,000 |
| 5,000 | 75% | 0.67 s | 73 Mbit/s | 4.7 Mbit/s | 1,600,000 |

Links of 1 Gbit/s do not call for the grid at any of these sizes. Marks and headers do: together they would take half of a share at 2,000 switches, and more than all of it at 5,000.
So 2,000 switches need half as many pulls or larger nodes, and 5,000 need the grid.

## Details as built in c54366f8

### The budget

A node sends its questions to a switch in a *pull*, in order of rank, with a *credit* of tuples. A credit serves once and expires after 0.8 s.
A node gives credit only while the last second's tuples and its open credits fit in its share. One that restarts waits 1.3 s, as
it cannot know what it had given.

The switch sends answers as far as the credit goes, and queues the rest for a later pull. Its report says which answers are finished, and how many tuples are queued.
Only a finished answer proves anything. The queue holds 64 MB for 4 s, and a node asks again for what it has dropped. A run whose price is unknown, or that may have to settle
for naming keys, has its answers end at the credit instead, with the largest value withheld.

A node numbers the keys in its questions and pins, and spells each out to a switch once. A digest shows a switch that has missed one, and the node then spells them out again.

A pull that comes up to 2 s after its credit expired has its answers queued. For four windows after slow answers, a node waits up to 1.5 s longer for
its switches before it takes itself for cut off. A link that has taken about half a second then gets one pull at a time from the node, and its credit lives 1.5 s longer.
Such credits are at most half of the share, so a node that restarts leaves that half free for up to 1.5 s more, until every switch has answered it.
