# Deciding a distinct count near its threshold

## Problem

In `kestrel-calm` (seed 101), 20 of 24 inexact results were four customers' `many_source_ddos` alerts. Each
customer has one dominant host, whose drift takes it within a fifth of the threshold. With 2,048 to 4,096
samples for the threshold, no bound that fails under 10⁻¹⁵ can decide it.

## Options

| option | undecided band | outcome |
|---|---|---|
| Share the chance of failure among keys by their size, and use the binomial's own exponent | about a tenth narrower, and far narrower at high rates | Done. A key with n pairs may fail with chance n e⁻⁶⁹, as all keys have 2⁴⁰ pairs between them. |
| Sample every region more densely | any | Not built. Caches and spills grow alike, for some 60 queries of which four need it. |
| A higher rate for pinned keys | any, after two windows | Not built. The data plane samples before it looks up pins, so every packet of the table would pay for a lookup. |
| A region of its own for a host that was seen to be close | under 8%, and none if a node can read every pair | Chosen. Regions already have their own rates, so switches need nothing new. |

The region comes from live usage, four windows after the host has been seen at 0.35 of the threshold twice running. We first
used a half, but silent switches hide two fifths of a host, and one was undecided in the very next window. Training
cannot pick these hosts: from a thin sample it can only guess a distinct count, and errs high.

## Measured

We put three network-wide thresholds of 114,000 to 135,000 right at the level of one dominant host, on 200
switches at 1% of the rate, for 24 windows. Without replanning, 54 of their 72 results were inexact. With it 27
were, and 15 of the last 57 against 42. Each then cost about 36,000 tuples a window, not 6,000.

## What is left

A node reads about 37,000 samples for one verdict, so above that threshold a band remains. A host that is
truly over by less than the band gives a non-empty answer that is not exact. A query whose only rows are such
hosts can therefore still score badly over its non-empty answers. A host that is under the threshold can now be [cleared by its packets](packet-bound.md).

## Starting earlier did not help

Most undecided counts are of hosts that reach the band before their denser sample does. So we gave a leaf's largest host one from 0.22 of the threshold, in
the commit "Sample a leaf's largest host densely before it is close". With the 31 `many_source_ddos` queries of `kestrel-calm` alone, at the full rate on
seed 501, 5 results of 620 were undecided against 4 without it. The same hosts missed in the same windows, so it was taken back.
