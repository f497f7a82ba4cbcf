# Upgrading one node at a time

**Problem.** The protocol's version was a hash of every field's name and type, so two releases refused each other, and an upgrade stopped all results.

**Design.** The C++ structs stay the schema. A field's number is its place, and protozero writes them as Protocol Buffers by reflection. A command prints the `.proto` file.

- A field with its default is not sent, and a reader refuses a field that it does not know. So a new release's bytes are an old one's until it uses something new, and an old switch can never skip part of a question.
- Each build has a level, and talks with those one apart. The plan's members name the cluster's. A planner raises it once every node has answered a probe with the next.
- A tool compares two schemas, and lets only renaming and appending pass.
- Ids hash the same bytes. With the positional encoding, a field appended to a table changed every view's id, so planners of two releases would have given one table two names.
  Ids in plans of 0.6.0 need no rule: such a plan is split anew from its texts, under new ids, before any switch gets it.
- Stored results, kept rows and the etcd guards' state keep the positional encoding. The tool lets the types that they share with messages take no new field.

Generated classes would need a copy of each of some hundred structs, and code to convert both ways. Their readers also ignore unknown fields, which is the one thing that a switch must not do.

## What it costs

All the messages of an unpaced `small-surge`, seed 601, 8 windows, coded both ways and compared. Times are CPU milliseconds, positional first, and the best of five or seven on a busy machine.

| with a tag on every field | messages | bytes | encoding | decoding |
|---|---|---|---|---|
| pulls | 16,239 | +0.8% | 6.6 to 6.5 | 3.4 to 4.7 |
| reports | 16,239 | +9.9% | 41.8 to 41.7 | 27.8 to 41.1 |
| pins and releases | 2,780 | +0.4% | 0.6 to 0.7 | 0.6 to 0.6 |
| between stream nodes, in a replay's steps | 3,304 | +44% | 4.4 to 5.1 | 2.5 to 4.2 |

That is 37 ns more a tuple, and the first guess was that records need no packing. But stream nodes are short of CPU with 1,000 switches, and they decode the reports.
Keeping the positional encoding inside a `bytes` field would have frozen the types that change most. So turns, sections and findings have one number for each struct, with a bit for each field that is not at its default.
That can grow like a message. It also beats the positional encoding, which spent a byte on each of a section's 14 fields, though most are empty.

| with those packed | messages | bytes | encoding | decoding |
|---|---|---|---|---|
| pulls | 16,085 | -1.1% | 7.6 to 7.1 | 4.0 to 3.8 |
| reports | 15,191 | -19.8% | 34.7 to 23.8 | 27.9 to 22.5 |
| pins and releases | 2,499 | +0.3% | 0.7 to 0.6 | 0.5 to 0.4 |
| between stream nodes, in a replay's steps | 2,919 | +7.5% | 2.6 to 2.8 | 2.4 to 2.6 |
| usage reports | 648 | +9.9% | 0.8 to 1.2 | 0.9 to 1.3 |

The plan of `kestrel-1000`'s 2,000 queries, from an eighth of the usual training, is not packed. A few milliseconds a plan did not seem worth making it opaque to `protoc`.

| part | kB | compressed | encoding | decoding |
|---|---|---|---|---|
| the switches' | 566 to 748 | 265 to 299 | 1.8 to 4.1 | 2.0 to 3.7 |
| the stream nodes' | 1,034 to 1,220 | 185 to 205 | 4.0 to 6.3 | 7.4 to 11.4 |
| the planners' | 2,286 to 2,338 | 648 to 694 | 6.7 to 10.2 | 11.9 to 17.7 |

Leaving defaults out has one more cost: a byte or two can stand for a struct of hundreds. So a decoder counts the memory of its lists, and stops at 128 MB plus 32 times its input.

Compiled one by one, the sources that encode these types took 140 CPU seconds, and now take 168. Messages are compiled once, which saves 24, but the `schema` command takes 32 and the test's later release 20.

## What was shown

Each run moves half of each role to the later build, waits two windows, rolls that back and then moves every node, while clients change queries. The level rose only after the last node.

| later build | form | runs | results | latest, of 6 s |
|---|---|---|---|---|
| `needlepoint_next` | `ample` | 6 | all 13,855 exact | 1.1 s |
| a second compile, with a field appended to `Program`, `Table`, `Ask`, `Reading` and `Tap` | `ample` | 1 | all 2,050 exact | 0.2 s |
| `needlepoint_next` | `short` | 1 | 93 of 2,143 throttled | 4.2 s |
| the second compile | `short` | 1 | 133 of 2,024 throttled | 5.0 s |

Every promise held in all of them. `short` has a 50-fold surge, in which its control, with no upgrade, has 5% of its results degraded. Near a restart of a stream node, 0 of 295 untouched results lost exactness.
A first run restarted all four stream nodes within 1.1 s, and 2 of 88 did. So the manual and the test wait for the next window after each.

One run used a build that was broken on purpose, to fill its new field before the level rose. The test gave no verdict, as it hung on [a bug in restarts](bugs/restart-without-a-plan.md).
It was not run again after that fix, so it has not been seen to fail on such a build.

A store that 0.6.0 had just written opened with all its results unchanged, and its queries were exact again three windows after the stop.

## Details as built in 0.8.0

### Levels

At level 2, the planners give a new version to each query that computes with a fraction of a byte or a packet, such as `bytes / 1 bps`, because the release before [rounded](../docs/reference/language.md#rates) it too soon. If the rows that it keeps for `earlier` were multiplied or divided by such a rate, its [past](../docs/reference/language.md#the-past) is then in doubt, and it can raise suspected alerts.

Once the level has risen, a node of the old release does no work. It exits with status 2, or logs that a plan "has a field of a later release". From level 2 on, its `up` and `status` say that too.
