# A stream node with a thousand links

## The problem

[On many hosts](second-run-on-many-hosts.md), `tier1-1000` took 155 s of the stream nodes' CPU a window, against a target of 60. 550 results were late, and results swelled to 1 GB. The rig had predicted about 70 s.

## Method

Four real stream nodes shared three Zen 5 cores, each with 31 queries and a share of 156,250 tuples a second, as at full size. They had TLS links to 1,000 switches, and committed to three members of etcd.
`rig switches` took six cores and could not keep time on the busy machine. So [a patch](trials/bare-agents.patch) serves recorded windows from bare agents, on four threads, with 80 ms added to each answer. The kernel had no `netem`, so TCP saw no delay.

The scenario is a sixteenth of `tier1-1000` with seed 8501, at 50 million packets a second unless a figure says otherwise. CPU is for each node and window, over windows 2 to 5, and 64 times that is the cluster's.
The machine had two to six runnable threads for each core, and builds also ran on the nodes' cores. So only CPU time and counts are given from it, and times are from the rig. **Answers were not checked** in either. The simulator and the property tests check them.

## What a link carries

| in a window | 50 million packets a second, before | a billion, with the first two changes |
|---|---|---|
| pulls, and as many reports | 5.1 | 11.6 |
| messages of pins | 1.8 | 3.2 |
| requests for digests | 1.0 | 1.0 |
| releases; with 64 nodes a sixteenth of this | 0.2 | 0.2 |
| kB of pulls; of pins | 3.5; 3.5 | 7.7; 4.7 |
| segments out; in, with bare ACKs | 11; 11 | 22; 24 |
| a node's CPU, ms | 933 | 1,504 |

A message takes one system call at each end, and a sweep was already one message. There are no heartbeats or credits apart from these. **The waste was in sweeps:** two thirds of the pulls carried a single run's question, as two or three dear runs took their rounds out of step.

## The collapse

**A wrong guess: that sockets and tuples were the cost.** They are, while all is well. But the first profile was taken while the switches were starved, as they had been on many hosts. There, 40 to 50% of the node's time went to asking how long each switch had owed each run an answer.
Each step walked over every open question of every run whose answers had changed, and read the clock for each. A node that is behind has more open questions, so it fell further behind. The rig hid that, as its clock is a variable and its switches answer together.

## The changes

Old and new took turns three times. The new build had all but the change to probes.

| a node's CPU a window, ms | before | after |
|---|---|---|
| all switches on time | 1,012; 838; 932 | 731; 728; 769 |
| page faults in those | 16,000 to 23,000 | under 10 |
| ten switches down, and 600 sealing 2 s late | 1,633; 1,596; 1,322 | 1,276; 785; 1,013 |

The changes were not all measured one by one. In single runs with all on time, the sums and kept memory together went from 933 to 758 ms, of which the kernel's share fell by 110. The case with half the switches starved could not be repeated alike.

- **Sums of open questions.** Each request adds its part to its run's account when it changes. A walk finds when most switches began to owe, and none is made for an earlier time. The links' states use the clock's last reading.
- **The heap is kept,** [as a switch's is](fixed-work.md), from 100 switches on. A node then holds about 0.4 GB where it held 0.35, and up to 0.8 GB with late switches.
- **Pins are packed once** for all switches, and the key book guesses that a key has the same successor as last time. Numbering keys fell from 6.0% of the profile to 1.8%.
- **Probes of watched keys** get their room at once, and their records are found by their place in the last switch's ask. This was not measured by itself. They are still copied for each switch.
- **A result with many missing switches leaves out spare entries.** The interface has each entry name them all, and every key that a run had met got an entry. With ten switches down and 600 late, the results took 1.1 to 1.4 MB where they took 2.1 to 2.4. A result can still be as large as its rows and prefixes times the names.

### Sweeps, and the last few tuples

On the rig, a third of the results that needed one round took 0.7 to 1.3 s. At a few switches, dearer runs had used up the pull's credit, and the light runs' last ten or hundred tuples were queued. They then waited for the budget, as 35,000 to 76,000 tuples were held for reserved runs that were between rounds.
Now such a rest passes, if it is at most three tuples a switch and every run on the node can finish.

A wide round now waits for the last sweep's pulls to be paid off, at 156 µs each and for at most 0.2 s, and never longer than its own pulls would take. First rounds and looks ahead do not wait. With 200 switches that is 31 ms, where sweeps were already 20 to 80 ms apart.

These are five windows from cold at a billion packets a second, on virtual time with CPU charged and recorded plans. All 625 results of each run were exact. The changes were chosen on this recording.

| | thousand pulls | p50, s | p99, s |
|---|---|---|---|
| before, twice | 249; 259 | 0.51; 0.54 | 1.88; 2.12 |
| paced sweeps alone | 212 | 0.55 | 2.00 |
| light rests pass, alone | 253 | 0.43 | 2.02 |
| **both** | **213** | **0.35** | **1.84** |

### 5,000 switches

Two nodes had 32 queries and 781,250 tuples a second each, at 250 million packets a second and seed 8503. The rig ran once, with live plans and CPU charged.

| window | exact, of 32 | computed, ms: half; the last |
|---|---|---|
| 0 | 29 | 1,298; 4,367 |
| 1 | 29 | 393; 4,599 |
| 2 | 31 | 406; 3,575 |
| 3 | 31 | 506; 2,492 |

No result was late. **The CPU of the node with the dearest runs binds first, as far as this shows.** It took 16 s of the two nodes' 22, with their start, and its intake never passed 61% of its share. One `carpet_bombing` query was `throttled` in each window all the same, after 446,000 tuples in the last. We infer that it lacked the time to use the share.
Listed entries were 80% of the tuples, and reports 11%. A threshold below the number of switches leaves most of them a cutoff of 0.

## What stands in the way

At a billion packets a second, the profile is flat. Sockets and TLS take a third, taking answers into the ledger 15%, settling its bounds 11%, building rounds 7% and packing them 3%. Most of the rest waits for memory.
A pull takes 20 µs to send, of which 13 are the kernel's, with the receiver's part on loopback. AES is under 1% of the profile, but OpenSSL and Asio around it are 12 to 15%.
A dear run takes up to five rounds, and further pulls for what was queued. Each goes to nearly every switch, so a link still has about ten pulls a window at that rate. **60 s a window is therefore still missed,** and a node needs two cores or three.

## Set aside

| option | numbers | verdict |
|---|---|---|
| Every step of a run on another thread | Six windows on the rig: p50 from 0.46 to 0.69 s, and a third more pulls. | Runs end their steps at different times, and miss each other's sweeps. |
| Sending only pins that have changed | Packing them once removed most of the node's cost. | A tap pushes out the pins that were asked for least recently, so leaving some out changes which stay. |
| Not sending first questions again | Packing all questions is now 3%. | Not built. It saves no message. |
| Pins and requests for digests in the same write as a pull | At most 2 of 16 messages. | Not built. Pins are due when few pulls are. |
| Threads for links | They would take a third off the node's own thread, and save no CPU. | Not built. |
| Lower list prices in admission | | The measured CPU scales them, so admission follows a cheaper node by itself. |

### The commit

It is unchanged. `commit_bench` had three members on the same three cores, with one transaction in flight for each node, and ran once for each row. Its times were those of the busy machine, so only CPU is given.

| nodes; results | transactions | the members' CPU a window, ms |
|---|---|---|
| 1; 1 | 1 | 42 |
| 64; 64 | 64 | 265 |
| 4; 500 | 18 | 226 |
| 64; 500 | 132 | 437 |
| the same, with `--backend-batch-interval=10ms` | 131 | 507 |
| with `GOGC=400` | 130 | 411 |
| and `GOMAXPROCS=1` | 132 | 389 |

So a transaction takes 2 to 3.5 ms of the members together, and a result 0.27 ms. All nodes commit when the same last switch has answered, so each waits for about half of that work. No setting helps much. Even one node that committed for all would only halve it.
Successors still poll. If they stopped, they would go on pinging the owner until the deadline, which costs more messages than the polls.
