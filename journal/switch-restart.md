# Restarting a switch without a degraded window

**Problem.** A switch's process holds the open window's registers, up to eight earlier windows for `previous`, and its pins. Ending it lost them all.
Each restart made every result `switch_missing` for two or three windows, so a pass over 20 switches degraded ten windows even when it was hurried.

**Decision.** `node restart` has the process fork. The child goes on as the switch, and the parent becomes the new program. Both count the same packets.
Once the new one has counted a whole window and a quarter of the next, it offers to take that one. The old one accepts in the middle of the window,
closes its connections, and from then on only answers the new one's questions about earlier windows, over a socket pair. It ends when those are released.

Nothing is agreed ahead of the boundary. So until the old process consents, the new one can give up at no cost.

## Which process is the switch

| option | against |
|---|---|
| The new process joins under a new id, as a move does | A plan for each restart, a second port, and one of 16,384 ids. Nothing would tell it from [a copy](bugs/same-name-evicts-switch.md). |
| The old process starts the new one, and ends | systemd, `host`, `up`'s locks and a container all take the end of that id for the switch's. Each would need its own way to learn the next. |
| A small parent that only starts workers | Whoever signals or measures the switch's id would reach the wrong process, restart or not. |
| Fork at the seal, and let packets wait in the rings | A ring holds 0.13 s at 3 million packets a second. A bad cluster file would show only once the old program had stopped. |
| **Fork, and the parent execs** (chosen) | A child has one thread, so the pool is joined first. A new program that crashes takes the old one with it. |

The listening socket is inherited, and never free. A second process with the switch's name is turned away as before.
A new program that fails in an orderly way stays as an idle parent, and is replaced again at the next request. One that cannot start at all is found by a trial run before the fork.

## The windows that it holds

| option | against |
|---|---|
| Copy the snapshots | Their form is the emulator's, down to its hash functions, and a new build may have another. |
| Pass whole pulls on | One pull asks about two windows, under one credit, and its tickets name one process's queue. |
| **Pass on each ask** (chosen) | The new process waits for each answer. After a second it gives the old one up, and those windows are unknown. |

## What had to go along

- **Pins.** Stream nodes do not repeat every pin and skip in every window. So the old process gives its taps' wishes, and then each focus that it gets.
- **The numbered keys.** Without them the first focus from each stream node could not be read, and no focus is sent twice.
- **Late packets.** A frame that reaches the ring after its window was read counts in the next. Two readers draw that line a moment apart, so one frame could count twice or not at all.
  Each keeps a digest of the frames that it carried over, and the old one consents only if the two are equal. Otherwise they try the next window.
- **One stamp.** Unless some socket asks for time stamps, the kernel reads the clock anew for each capture. The new process holds such a socket until it has taken over.

## Long windows

A table with `every` counts for up to an hour. The offer describes each open period as it does the window, so the old process consents only once the new one has all of them from their start.
Letting the old one count on until its periods end would free the command sooner. But it would have to follow plans and pins through the new one for an hour, and the CPU is doubled either way.

## Limits

AF_XDP gives each frame to one socket, so such a switch refuses. Passing on its sockets and their memory would need a design like the fourth in the first table.
The new build must speak the cluster's protocol.

## Details as built in 0.8.0

### Waits and refusals

If a query has a [longer window](../docs/reference/language.md#longer-windows), the restart waits until its next one has begun, so restart many switches `--together`.
With `--now` it does not wait, and that query's open window misses the switch.

If the new process cannot take over within about a minute and two of the longest windows, the old one goes on. The command then says why, tries no further switch, and exits with 1.

| it refuses if | so |
|---|---|
| the new program does not start, or its [protocol level](../docs/operations/upgrading.md) is too far from the old one | [Upgrade](../docs/operations/upgrading.md#all-hosts-together) all hosts together. |
| the cluster file is wrong, or an interface cannot be read | Mend that, and run it again. |
| the file gives the switch another address or site, or an interface has `xdp` | End the process and start it again. Results miss the switch for two or three windows. |

If either process is killed meanwhile, the switch starts afresh, and results name it for the windows that it has lost.
