# Where calm's tuples went

## Problem

`kestrel-calm` took 379,000 tuples a second against a target of 300,000. Thirty customers' `superspreader`
alerts took 37% of them. We had blamed collisions in cells, and then heavy sources that show at many switches.

## How we looked

A full-size window costs minutes, so we recorded three windows of seed 1 once: every switch's snapshot, and
the SYNs and pings to those customers. Query runs were then replayed on the snapshots, and other plans on the
packets, in seconds. Figures are tuples in one window.

## `superspreader`

| option | tuples |
|---|---|
| as it was (first window, under the whole plan) | 379,000 |
| cutoffs of 0 go to the lightest switches | 331,000 |
| and cutoffs take 95% of the threshold, not 75% | 317,000 |
| and three times the cells | 281,000 |
| a cache in place of those cells, of an eighth of the mean switch's packets | 142,000 |
| a quarter | 129,000 |
| all of them | 113,000 |
| four times as many | 106,000 |

Both earlier guesses were wrong. These tables had no cache, as "opens seldom repeat a pair". But a customer
has one or two dominant hosts, and a pair nearly always enters at one switch. So a busy source's repeats pile
up in one cell of one switch, and break its cutoff. They are few and come early, so a small cache stops them.
The need is now a quarter, and cells were cut where the cutoff is 3 or more.

What is left is mostly thresholds under the number of switches. With a threshold of 100 on 200 switches, 100
of them must list everything, or a source with one pair at each could hide. We found no way round that.

We also searched for the best cutoffs for each switch with hindsight. Before the cache, they beat our
weights by a fifth or less where the mean cutoff is 2 or more, so we built no optimiser.

## The other 470 queries

| option | tuples, third window |
|---|---|
| a distinct follower first tries the four switches where its key mostly enters | 607,000; `carpet_bombing` reports take 90,000, against 136,000 in the first window without it |
| cutoffs take 85% of the threshold; 90%; 96% | 593,000; 607,000; 656,000 |
| at 85%, tightening hands out 90% of the room, not 75% | 580,000 |
| at 85%, a key is read outright from 70% or 80% of the threshold, not 55% | 583,000 |
| at 85%, the even part of the weights is 25% or 60%, not 40% | 600,000; 601,000 |
| reading a distinct follower only after its leader | 3,500 fewer; not worth a new remedy |

Network-wide reports on fragments and amplifiers still take about 30,000 each. Their listed entries are single
large flows, which no cell count or standing bound predicts.
