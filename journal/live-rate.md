# The rate of a live switch

## The problem

A live switch stopped at 239,000 packets a second while 87% idle. That is a SYN flood of 0.16 Gbit/s, so any real attack made the switch go missing.
Its one ring had 7,168 slots of 9 kB, and was read every 30 ms. `threads` did nothing. FastNetMon 1.2.4 lost nothing at 600,000 on the same link.

The target was no loss at any rate that FastNetMon holds, at half its CPU a packet, and a near-linear gain up to four threads.

## How it was measured

`bench/live_rate.py` floods a veth pair with `kestrel-calm`'s frames: `short` ones of up to 80 bytes, or the `whole` mix. The switch runs the stock queries and a total, which is checked against what was sent.
CPU time is the reader's whole process. On a veth the kernel's receiving runs on the sender's core, so it shows in the rate that the senders reach, and not in the reader's time.
The machine was a busy 2.27 GHz virtual Xeon. Figures in one table ran side by side or in turn; between tables they can differ by a third.
**A veth cannot show a real card's speed.** The final figures are [below](#speed).

## Steps

**Packed rings (`TPACKET_V3`).** Offered 600,000 short frames a second, the old switch lost 60% and the new one none. At 200,000 they took 432 and 357 ns a packet.

The catch is that the kernel hands over only whole blocks, so a window's last frames are out of sight at its end. The open block's header shows whether it has frames and when it was begun,
and a lane waits for it in that case: 8 ms at most. Reading an open block is not safe, as the kernel counts a frame before it has copied it.

**Waking on data was a wrong guess.** It was meant to find frames in the cache. At 500,000 a second, in ns a packet:

| | short | whole |
|---|---|---|
| wake for each block of 128 kB | 284 to 299 | 498 to 522 |
| wake for each block of 512 kB | 219 to 239 | 338 to 363 |
| wake every 30 ms | 189 to 194 | 243 to 276 |

But a ring of 64 MB fills in 30 ms at 17 Gbit/s. So a lane wakes on data only for a second after one slice has filled a quarter of a ring.
Larger blocks were set aside: each is handed over after 8 ms however empty, so 512 kB would hold only one second of light traffic.

**Fanout.** With four senders at their limit and four threads, the reader took 242 to 245 ns in each mode, but the kernel's cost differed (one run each):

| frames go to a ring by | million packets a second |
|---|---|
| the receiving core, and to another if it is full (chosen) | 2.85 |
| turns | 2.26 |
| flow hash | 2.08 |

Sockets in a fanout group ignore `PACKET_IGNORE_OUTGOING`, so a filter does that. Between `bind` and joining, a socket would get copies of every frame, so it starts with a filter that takes none.

**A ring for each receive queue.** Seven senders into one thread's single ring reached only 1.56 million a second, with the reader 76% idle. FastNetMon, with a ring for each core, held 2.47 million.
With seven rings the same senders reached 2.8 million, and 4.8 million once they had their cores to themselves. It costs up to 512 MB an interface.

**Prefetching.** Fetching every line 2 kB ahead took whole frames from 424–506 to 320–430 ns. Fetching 16 kB ahead into the second cache level seemed to gain in one noisy run,
and gained nothing in a quiet one (342–413 against 352–408), so it was dropped.

## What is left

| one thread at 500,000 a second, ns a packet | short | whole |
|---|---|---|
| roofline: a reader that only looks at each frame | 30 to 47 | 105 to 133 |
| the switch, before tables had leased slots | 189 to 204 | 303 to 329 |
| the switch, in the same run, with them | 235 to 299 | 352 to 408 |
| FastNetMon | 607 to 632 | 682 to 692 |

- The rate target is met, in floods of 8 s. **Half of FastNetMon's CPU is missed.** It was met before tables had slots, at 0.31 for short frames and 0.45 for whole ones.
- With slots, a short frame's cost rose over seven floods from 224 ns, and settled at about 375: 0.6 of FastNetMon's, and about equal to it without connection tracking.
  `KeySlots::Choose` and `SpillCounts` then lead the profile, so the next gain is in the counting pipeline. Whole frames were not run for that long.
- A whole frame costs about 110 ns more, to fetch its payload and copy it into the batch. A batch that points into the ring would save most of that. It needs blocks to be held until their batches are counted, and was not built.
- The gain from threads is shown only up to the senders' limit: four of them fill four threads to a sixth. The CPU time a packet stays flat.
- A ring holds a quarter of a second of whole frames at 300,000 a second. Two runs at that rate lost frames while the machine had four runnable threads a core.

## AF_XDP

It is kept as an option, and the rings are the default. On a veth it copies, and took 323 to 438 ns for short frames and 510 to 528 for whole ones. Its gain needs a card that writes straight into the queue, which could not be measured.
It also takes every frame from the host, needs more rights, and holds 32,768 frames where a ring holds 400,000.

The first program stamped each frame, in room made by `bpf_xdp_adjust_meta`. The test kernel refused that helper ("program of this type cannot use helper"), so stamping in the kernel was given up.
A frame gets the time of the last look before it came. If that leaves its window in doubt by more than the tolerated clock error, it counts as dropped.

libxdp sets up the sockets. The program is our own, attached by a link that dies with the process, since a program left behind by a killed switch would keep every later window degraded.
Frames of a queue with no socket pass on to one plain ring, so none goes unseen.

## Drops as bounds

A full ring's drops are counted exactly, so a partial answer now carries their number. Each key's upper bound, and that of the keys with no name, grows by what so many packets can hold.
The count does not say when they came, so it holds for every window from the one being read to the present. The property tests give the true number in half of their trials, and fail if the reader uses an eighth of it.

A link's own counters still leave the bounds open, because some drivers count a burst as one. A veth counts AF_XDP's drops there too.

## Details as built in c54366f8

### Speed

The kernel puts frames into rings of 64 MB, by the core that received them. An interface gets a ring for each of its receive queues up to eight, rounded up to a multiple of the switch's `threads`.
A ring holds 400,000 short frames, or four seconds of light traffic. When one is full, frames go to another.

These figures are from `bench/live_rate.py`, of which `make bench ARGS=live` runs a selection. It uses the stock queries and a veth pair, here on a busy virtual Xeon at 2.27 GHz. **A veth cannot show a real card's speed.**
Short frames have up to 80 bytes, and whole ones are a backbone's mix. CPU time is the reader's, at 500,000 packets a second, and leaves out the kernel's receiving.

| on one core | short frames, ns each | whole frames, ns each | million a second with no loss: short, whole |
|---|---|---|---|
| a reader that only looks at each frame | 30 to 47 | 105 to 133 | |
| the switch | 235 to 299 | 352 to 408 | 3, 3 |
| the switch with AF_XDP | 323 to 438 | 510 to 528 | 3, not measured |
| FastNetMon 1.2.4 | 607 to 632 | 682 to 692 | 2, 1.5 |
| the same, without connection tracking | 378 to 423 | 498 to 527 | |

The times are of a first three floods of 4 s. Over further ones, the switch's time for a short frame rose to about 375 ns.
The last column is the highest rate tried that lost nothing in one flood of 8 s. At 4.8 million short frames a second, the switch lost 1.3%.
One, two and four threads read 0.7, 1.4 and 2.8 million a second from as many senders, at about the same CPU time a packet. That was the senders' limit.

## Details as built in 0.8.0

### Rings and queues

The kernel holds frames for the switch in rings of 64 MB, each enough for 400,000 short frames. An interface gets a ring for each receive queue up to eight,
rounded up to a multiple of `threads`.

With AF_XDP:

- It works on a card or a veth. A veth's other end must be in the same network namespace, with `txvlan off tx-vlan-stag-hw-insert off`. A veth's queue then holds only 256 frames, and its drops give no upper bound.
- Each receive queue takes 64 MB and holds 32,768 frames. `ethtool -L` sets the number of queues.
- Frames get their time from the switch, usually to within 4 ms. If the switch is held up until 0.25 s after a window ends, the frames that waited count as dropped.
