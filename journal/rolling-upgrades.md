# Upgrading one node at a time (built, not merged)

**Problem.** The protocol's version is a hash of every field's name and type, so two releases refuse each other, and an upgrade stops all results.

**Design,** on the branch `zones-upgrade`. The C++ structs stay the schema. A field's number is its place, and protozero writes them as Protocol Buffers by reflection. A command prints the `.proto` file.

- A field with its default is not sent, and a reader refuses a field that it does not know. So a new release's bytes are an old one's until it uses something new, and an old switch can never skip part of a question.
- Each build has a level, and talks with those one apart. The plan's members name the cluster's. A planner raises it once every node has answered a probe with the next.
- A tool compares two schemas, and lets only renaming and appending pass.
- Content hashes and stored results keep the positional encoding.

Generated classes would need a copy of each of some hundred structs, and code to convert both ways. Their readers also ignore unknown fields, which is the one thing that a switch must not do.

## What it costs

All the messages of an unpaced `small-surge`, seed 601, 8 windows, coded both ways and compared. Times are the best of five, in CPU milliseconds. `protoc` decoded the largest of four kinds.

| | messages | bytes | encoding | decoding |
|---|---|---|---|---|
| pulls | 16,239 | +0.8% | 6.6 to 6.5 | 3.4 to 4.7 |
| reports | 16,239 | +9.9% | 41.8 to 41.7 | 27.8 to 41.1 |
| pins and releases | 2,780 | +0.4% | 0.6 to 0.7 | 0.6 to 0.6 |
| between stream nodes, in a replay's steps | 3,304 | +44% | 4.4 to 5.1 | 2.5 to 4.2 |

Decoding a tuple takes 37 ns more, so records need no packing of their own. Plans were not measured.

## What was shown

Two runs of `faults run short --upgrade-to` took half of each role to a build of the next level, rolled that back, and then upgraded every node, through the surge. The level rose only after the last. Every promise held.
The two builds differed only in their level. Appended and unknown fields were tried only in unit tests.

## Why it is not merged

It changes how every message and plan is stored and sent, while their types were still changing. It still needs:

- a run between builds that differ in a field, and the whole test suite;
- a rule for content hashes: a field that is appended to a table changes each view's id, so planners of two releases would give one table two names;
- the rig's recordings to tell layouts apart by their types again.
