# A manual for operators

## The problem

At c54366f8 the manual had 47,000 words in 29 pages of one folder. Each fix had added its own case, and each shortening had squeezed sentences instead of dropping cases.
Terms were used pages before they were defined, and no page led from an interface to an alert. No test ran a page's commands or followed its links.

## Options

| option | for | against |
|---|---|---|
| Shorten every sentence | Keeps every fact in place. | That is how the pages became hard to read. |
| Delete the detail | The shortest manual. | Loses limits and reasons that are written nowhere else. |
| Move the developers' pages out of `docs/` | Takes 13,000 words off the count. | Nobody has less to read. |
| Say what a user sees and does, and move the mechanism to the journal | Loses nothing, and leaves room for whole sentences. | The journal is not kept current. |

We took the last. The moved passages stand under "Details as built in c54366f8" in the entries on their decisions.

## What came of it

The aim was 30,000 words, and it was missed. By `wc -w`, which also counts the bars of tables, the same pages came to 40,200. The operations pages fell from 17,600 to 14,100,
and the three on the design from 9,200 to 6,300. The reference hardly shrank, as it is mostly formats and limits. The page of promises grew by a tenth, because defining its terms takes words and no assumption could go.

We had expected the rewrite to lose only repeats. A search for old sentences with no near match in the new text found over a dozen facts that an operator can need, and they were put back.
Rereading found one more: that a restored disk replaces the others even if they have served since.

Checking the pages found these faults:

- One page said that reservations shrink in proportion when stream nodes are removed, and another that the newest queries lose theirs. The code does the latter.
- The deployment's `init` command failed as written, because no step made its folder of queries.
- The packaged manual had four dead links.

## The tests

`tests/tutorial.py` runs a tutorial's commands on a terminal, because `watch` prints JSON into a pipe and the page shows text. The first tutorial sends 750 packets against a threshold of 300.
Wherever a window's boundary cuts that burst, one side passes the threshold, and no alert's value can double. So there is always one `start` and one `end`, with no sleep.

## The reference and the internals in 0.8.0

Without the performance page, they had grown to 32,200 words, and the aim was 18,000. It was missed by about 2,500. The internals fell from 18,600 to 8,300, and what they lost stands under "Details as built in 0.8.0" in the entries on its subject.
The reference fell only from 13,600 to 12,200, as the rest is promises, fields and limits. Moving the keys of scenarios, scores and statistics here would have met the aim, but programs read those, and the journal is not kept current.

The baseline planners and their solver stay in the product. `--strategy` is part of the commands' interface, and `run`, `up` and the benchmarks use it on real clusters. Only those planners call CBC.
