# A thread for a stream node's links

## The problem

[On many hosts](third-run-on-many-hosts.md#what-stands-in-the-way), `tier1-2000` did not hold. Runs began 91 ms after the close where they should begin 270 ms before it, and admission refused five queries. We inferred that each node's own thread was full, but it had not been profiled.

## Method

One real stream node had two cores, 16 queries and a share of 312,500 tuples a second, as at full size, and TLS links to 2,000 [bare agents](trials/bare-agents.patch) on loopback. A second node had one core, and the agents and etcd had three.
The agents served six recorded windows of seed 8601, at a tenth of the packet rate, with 80 ms added to each answer. Figures are the first node's, for each window from 2 to 5, on the wall clock. **Answers were not checked.**
Other programs shared those cores, so CPU time and counts are worth more than delays.

## Where the node's thread went

This profile is of a run in which the thread waited for a core for as long as it ran, so its caches were cold.

| | ms of 1,100 |
|---|---|
| sending: the kernel, with the receiver's part on loopback | 250 |
| sending: encoding, OpenSSL and Asio | 120 |
| reading and decoding | 120 |
| checking paths, and waiting for sockets | 50 |
| setting up runs, and building their rounds | 130 |
| packing questions | 80 |
| taking answers to their runs; absorbing and settling light runs | 45; 80 |
| the rest | 225 |

Heavy runs took 500 ms more on other threads. So **half of the thread went to its links.** In another run it was about 60% busy in the 0.3 s before the close, and for 0.6 s again once the answers were in. On a host that is half as fast, it would be full. The counts below are from that run.

A link carried 3.5 pulls and as many reports, 1.5 messages of pins, a request for digests and half a release. The node made 35,600 system calls: 13,100 sends, 14,000 reads, of which half found nothing, 5,800 checks of a path and 2,300 waits. Its thread slept 1,050 times. Allocations were not counted, and took a tenth of the time.

**A switch's side is small.** An agent took 0.53 ms for each link, or 68 ms with 128 nodes. Answering a pull and sending its report took 60 µs on average.

**The roofline.** Without the receiver's part, a send takes the kernel about 10 µs and a read 2, so these messages need 150 ms. The rest is 32,000 requests with about a million probes, by estimate. At 1 µs and 10 ns each, those need about 40.

## The change

From 500 switches on, a stream node's whole `Transport` runs on a thread of its own, behind two queues. No rule of the node changed, so nothing differs on virtual time.
After any work that thread naps for a millisecond, during which nothing wakes it, and it hands over what it has read once in each. It stops reading when the node is 8,192 messages or 16 MB behind, so TCP still holds back a switch that floods it.

Old and new took turns three times, on a machine with six runnable threads for each core. Delays are from the close, in windows 2 to 4.

| | before | after |
|---|---|---|
| the node's own thread, ms | 680; 787; 844 | 265; 242; 278 |
| the thread for links, ms | | 361; 341; 361 |
| all threads, ms | 972; 1,027; 1,105 | 856; 810; 888 |
| sleeps of those two threads | 2,776; 1,782; 1,954 | 1,048; 1,082; 904 |
| the own thread's load in the 0.3 s before the close | 35%; 48%; 33% | 24%; 21%; 27% |
| half of the first answers are in, ms: median; range | 336; 196 to 515 | 271; 233 to 374 |
| half of the results are committed, ms: the same | 674; 547 to 1,211 | 606; 478 to 806 |
| exact results, of 192 | 184; 192; 192 | 192; 190; 192 |

The delays overlap, and much of them is the agents' own queue, so they prove no gain. The naps were not measured apart from the thread. System calls did not fall.

## Admission

Training expects 12.5 million tuples a second of `tier1-2000`, which at list prices is 0.35 of a core for each node. So we infer that the refusals came from what the nodes had measured.
A node now reports the busier of its two threads, as each can use only one core. That is under half of what its own thread took. No price or limit changed. We expected no refusal in `tier1-2000`. That was wrong: [on many hosts](final-runs.md#what-stands-in-the-way) four queries were refused, and first answers came no sooner.

## Set aside

| option | numbers | verdict |
|---|---|---|
| The thread for every stream node | With 200 switches, a sweep's sockets take 6 ms. | It adds up to a millisecond each way, and a wake-up. |
| No read that finds nothing, and fewer checks of paths | Together they take about 30 ms, now on the other thread. | Not built. Neither sends a packet. |
| Holding back bare ACKs | By the kernel's rules, a report could carry one more of a link's 22 packets or so. | Not built. |
| Prefetching probes while they are built and packed | Those take 100 ms, and mostly wait for memory. | Not built. |
| Sparing the walk that asks whether most switches are overdue | 37 ms while a switch is down. | Not built. |

## What stands in the way

The links' thread is now the busier, at 2.4 times its limit, and the node's own is at six times. A sweep to 2,000 switches takes up to 55 ms to send. By arithmetic, a host with four nodes passes 60,000 packets a second, which is dear where they go through a tunnel.
Only fewer messages would help that: pins and requests for digests would have to travel with pulls.

With ten switches down and ten 2 s slow, in one run, the two threads took 540 and 660 ms. The typical result took 2.6 to 3.4 s, and the node with one core waited long for its heavy steps.
With only the slow ones, old and new ran once each. Of 192 results, 169 and 185 were exact. The last of a window was committed after 3.0 to 3.1 s, and after 2.5 to 2.7. That new build also had changes to the scheduler.
