# `faults run full --members --clocks --seed 711` fails (open)

**Found by** the fault test, run once on 03d0355 with 14 cores, beside another fault test. No answer was wrong, late, lost or doubled, of 28,586 that were compared.

| verdict | what it says |
|---|---|
| `needlessly_degraded` | Five results of one window name one switch. Three are of queries that read payloads. |
| `exactness_lost` | Three results were lost in a burst of changes, where 0.2 are usual. All three are of queries that the surge strains. 0.5.0 has failed so too. |

Neither cause is known, and nothing was tried.
