# Recovering when traffic moves

## Problem

We wrote a test in which traffic jumps to other addresses at six times the rate, with 6,000 spills a window.
One of its queries was still inexact 12 windows later. The shape without training had queries that never recovered.

## Causes, in the order found

| cause | change |
|---|---|
| Regions' claims on spills were met one by one, cheapest first. The crowded regions were dearest, so the ones that mattered got nothing. | Measured claims may book a pool three times over, as they have that much margin. |
| The second remedy, a cell for each key, waited for three more inexact windows. | It follows the first window under the new layout. |
| That remedy merged all regions, so a later surge would have left an entry covering every key. | Network-wide leaves keep their regions, and those with unsettled keys get the room. |
| Without training, each region needed up to four times an even share. Needs hit their cap, and two network-wide distinct counts kept 16 cells for good. | Needs get 1.5 times; only wants get four. |
| A network-wide leaf's guess at a small customer's region made that region's claim too dear ever to be met. | A guess is capped by what the region's narrower reader measured. |

Exact share of `small-calm` without training, in one process: seed 1 went from 95.8% to 97.5%, and seed 2 from
97.2% (midway) to 98.3%. Nearly all that is left is the four windows before the first new plan.

## What did not help

- Giving struggling leaves four or eight times the spare room: 96.6% and 96.9% against 96.8%.
- Quotas of their own for small claims did not cure the customer above, whose claim was not small. We kept
  them, since a pool is first come, first served, but measured no gain.
