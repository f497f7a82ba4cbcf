# A switch that falls behind, or loses a core

**Problem.** On shared hosts a fifth of the switches were late at some time. One that was a window behind skipped to the present. That spoiled
the open window, the one that it landed in, and a third for `previous`, for all 500 queries. Workers also met at the end of every 30 ms slice, so one
without a core stopped the others.

## When to give a window up

| option | verdict |
|---|---|
| Skip to the present when a window behind (0.7.0) | It never counts a window from its start again while it is too slow. |
| Give up only once the deadline has passed | On paper: the next window then starts a whole window late, so a switch that is at all too slow loses every window. |
| Give up as soon as the speed says so | On paper: before the close the next window gains nothing, and a switch that counts nothing never learns that it is fast again. |
| **At or after the close, if the recent speed cannot meet the deadline** | Chosen. The partial answer is prompt, and the next window is counted from its start. |

The speed is the best of the last three slices, so one pause does not count as slowness. A window that is already too late is still finished if that, at half the
speed, leaves the next on time. Then `previous` and long tables lose nothing by a pause of two windows. Without that margin a switch near its limit would stay late for good.
A live switch drops and counts the rest of the window that it gives up. Those frames have known times, so unlike the kernel's drops they put no doubt on the next window.

| | 0.7.0 | now |
|---|---|---|
| A pause from 1.5 to 3.5 windows, in virtual time | three windows lost | none |
| A pause from 1.5 to 5.5 | five, by its rule | three, all past their deadlines |
| Complete windows of a real switch with 20 million packets a second and about three quarters of the CPU that it needed | 1 of 57 | 19 of 50 |

The last row is one run of each, before the pipeline was rewritten, on two cores of a machine with a load of 70. The best of three slices is optimistic under
such uneven load. The switch sometimes tried until just before a deadline, failed, and then had to give up the next window too.

A first version skipped a window at its close if the switch still had no plan. A restarted switch was then silent for two windows in place of one, and the drain policy took it out of service.

## A worker without a core

The slice stays, as lanes report their losses at its end. While one is running and some worker has run out of packets, the role moves its end forward every 30 ms, and the
free workers go on with every lane that the stuck one does not hold.
A slice grows to at most 0.3 s. The first version had no such limit, on the guess that an overloaded switch has no idle worker. On full shared hosts some worker is always without a core
when the others end. One slice then became a whole window, the switch never came to decide, and it sealed a whole window 6.4 s late and lost the next two.
Workers with no slices at all would have needed each lane to report by itself, for no further gain. The preview and the seal still need every worker.

## With a third of the CPU taken away

**The target, a seal within 0.2 s at p99, was missed.** One switch had Kestrel's mean rate, 20 million packets a second, with two threads on two cores. On each core a real-time process
took 100 ms at random times, a third of the time. The two builds ran side by side, once, on a machine with a load of 35 to 80, whose other work also reached those cores.

| | 0.7.0 | now, with the rewritten pipeline |
|---|---|---|
| complete windows | 61 of 153 | 155 of 159 |
| seal after the close: median, p90, p99 | 1.6, 2.7 and 3.1 s | 0.31, 1.8 and 3.0 s |
| CPU a window | 3.6 s, with packets skipped | 3.3 s |

The switch needs 3.3 of the 4 core-seconds that are left, so a run of bad luck takes many windows to work off. The next step is a cheaper packet, and then this run again on a quiet machine.
The gain of extending slices was not measured alone on the wall clock. [The run on quiet cores](crew.md#with-a-third-of-the-cpu-taken-away) came later.

## Details as built in 0.8.0

### Windows

With each answer, a switch says how much of the window it saw:

| answer | when |
|---|---|
| complete | It saw the whole window, even if it did so late. |
| partial | It started in mid-window, lost packets, gave the window up, or saw its clock step. Its counts are then lower bounds. |
| unknown | It skipped the window, had no plan yet, or lacked the table. A switch on live interfaces also says this of the windows before its clock was set by over 0.1 s. |

### Falling behind

Stream nodes wait for a window until the next one closes. A switch that is behind at the close judges, from its recent speed, whether it can finish by then. If it can, the window is late but complete.
If it cannot, it gives up the rest of that window at once, and counts the next from its start. So a switch that is a sixth too slow loses about one window in seven.
After a short pause a fast switch also finishes a window that is already too late, because `previous` and long tables need it. After a long one, it skips to the last window that has closed.

With several threads, a thread that loses its core holds up only the packets that it has in hand. The others read on for up to 0.3 s, but the preview and the seal need them all.
