# One judgement of each recorded window

**The problem.** Testers found seven ways to a wrong `exact` answer about the past. In each, the recorder had guessed alone whether its window was whole, and acted on the guess by not writing or by cutting files. The live results knew better.

**Options.**

| option | verdict |
|---|---|
| The planner reads the live results of the same windows. | They name a switch without saying why, so a cut-off switch's good recording would be thrown away. A cluster with no query has none, and a total of a million windows would read them all. |
| A log of verdicts beside the records. | It needs room on a full disk, has to outlive each ring, and brings doubled records back if an operator deletes only it. |
| Doubts inside each record, changed in place. | Chosen. It needs no room, and a record and its doubts live and go together. |

**The rule.** `past/judge.h` is the only place that judges. A record is written with the doubts that stand at its close, and verdicts raise or lift them later. Nothing is deleted.

- **The clock.** A *stint* is one process with one setting of its clock. Its records count once a vote has confirmed that clock, also afterwards. A pull can prove a clock right or slow, but only the asker can tell a fast clock from a slow link, so planners send that verdict. Most voters decide each window, and silence changes nothing. A wrong clock refutes the stint back to its last confirmation.
  A later confirmation stops short of the windows that an earlier stint has, as a cluster that boots with slow clocks does come to agree on them.
- **Transit.** A result that names a switch tells it its windows. A question waits for the results of its last window.
- **Counters** of sampled routers confirm or refute earlier windows.
- **Membership** stays with the planner, which sends each term with its address.

**Wrong guesses.** Trusting every pull within the tolerance, and nothing else, would have lost all recordings behind a link of over 0.25 s. Voiding all other stints' records once a clock is confirmed would have cost the old process's windows at each `node restart`, so only a stint that has recorded the future is refuted.

**What remains.** Transit that no query was there to notice is still counted twice. Two hosts that take turns at one address cannot be told apart.
