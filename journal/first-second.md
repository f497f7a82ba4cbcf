# A clean first second

## The problem

A tuple stays in a node's budget for a second, and a window's first questions need credit 0.15 s before its close. So what dear runs take after 1.85 s is in the way of the next window's cheap ones.
Five rules dealt with parts of that: room that only unfinished runs had to leave, a forecast of the next load in each run's capacity, two rules for a run's end, and a guess for takeovers of light results.

## The design

**The next window's light results are one more claim** in the scheduler's one rule. It is as large as they were, up to a quarter of the share. It counts against every run's allowance, and holds room from a second before they ask, as far as that will not come free.
Runs within their reservations rank before it, so they keep their room. A run is planned to end within its window, and goes on to the deadline only if it is light, reserved, nearly done, or catching up with a slow switch. One that cannot finish ends at 2.4 s, where it was 2.6.

`Runner::Kept`, `TakesOverALightResult`, `Supply::kept`, `Job::SetEnding` and `IsOnItsWay` are gone, with the two inputs of `MakeClaim`. One time is new, `naming_end`.

## Figures

All are from the rig, on virtual time with no CPU charged, one run each, and **their answers were not checked**. The simulator checks answers. The rule was chosen on these seeds.

`kestrel-surge` ran at full size on seed 8101, with a calm window and then four of the surge, from one recording with its plans. These runs had switches and rounds from before rounds were one object. Times are seconds from the close.

| | exact, of 2,499 | rows | p50 | p90 of the surge's windows | p99 |
|---|---|---|---|---|---|
| before | 2,452 | 57,846 | 0.190 | 0.65 | 2.61 |
| no rules for a run's end, and no time past its window | 2,452 | 57,734 | 0.188 | 0.68 | 2.64 |
| and unfinished runs end at 2.35 s | 2,455 | 57,645 | 0.185 | 0.59 | 2.57 |
| and finishing runs leave the kept room too | 2,449 | 57,394 | 0.192 | 0.61 | 2.63 |
| the same, with half of the share kept | 2,448 | 57,081 | 0.185 | 0.61 | 2.73 |
| the claim, holding its room from 1.8 s on whatever comes free | 2,451 | 57,716 | 0.186 | 0.61 | 2.62 |
| **the claim** | **2,455** | **57,910** | **0.185** | **0.61** | **2.53** |

`small-surge` ran on seed 8102 for 12 windows, before the last two fixes below. Its windows were counted again, as the switches had changed meanwhile.

| | slow switches | exact, of 1,196 | rows | p99 | idle budget, % |
|---|---|---|---|---|---|
| before | none | 1,147 | 13,659 | 2.73 | 32 |
| now | none | 1,145 | 13,571 | 2.59 | 30 |
| before | one, by 2.4 s | 1,112 | 10,377 | 3.52 | 57 |
| now | one, by 2.4 s | 1,112 | 9,637 | 3.52 | 59 |

[A patch](trials/first-second-options.patch) has the options of the first table. **The wrong guess** was that finishing runs took Kestrel's first second. They hardly do: a round takes a part of a burst, and the cheap results' first rounds fit in what is left. Making them leave more only pushed them past their window.
The gain is a shorter tail and fewer rules, and the exact share is the same within the noise. Networks of 1,000 switches, where the problem was first seen, were not run. Their cheap results take over half of the share, so a quarter may be too little there.

**What it costs.** A result that needs the last few percent of a node's three seconds is now throttled, where it was exact and delayed the next light one by up to 0.25 s (`BesideADearResult`).

## What `throttled` means

A run that had once waited for the budget said `throttled`, whatever held it up afterwards. It now does so only if it cannot finish, or has lacked tuples in its last two seconds.

**Blaming the longest wait failed.** The timeline's timer has a run's waits by cause, so that was tried first. A run that waits 2.5 s for a seal and then a second for tuples blamed the deadline, in three of 240 slow seeds, though only the budget had kept it from being exact.
The timer also books a queued answer's further round trips as waits for switches.

Ending at 2.4 s showed an older bug, in four of those seeds. A run whose first question to a slow switch still waited for credit gave up, and named that switch. It had needed a seal later than 2.6 s before. Such a run now waits for the switch, which `Mixed.SlowSwitchesCostNoPromise` and `SlowSwitchTest.ThrottledResultsDoNotNameIt` check.

**Since [fixed](naming-a-switch.md).** When all five switches of a test become 1.3 s slow just as a run waits for room, its result names three of them. Without that wait it says `deadline`, and names none. The cause was not traced.
The test of this had been replaced by one with a single slow switch. Both are now kept, the first as `BlameTest.KnownBugNoSwitchIsNamedWhenAllAreAsSlowAfterAWaitForTheBudget`.

850 seeds then kept every promise: 300 plain ones, 150 mixed and 400 with slow switches.

## Two more fixes

Four of 300 further slow seeds named a switch that had sealed at 2.5 s. A run that could not finish ended on that switch's first answer, with no round to catch up in. That is probably also why the table has 7% fewer rows with a slow switch.
A run that lacks a switch's answers now ends at 2.6 s, as before. The tables were not measured again.

Seed 3000265 also came back with a change of timing elsewhere: the successor gave up on a reserved result at 2.5 s. A run within its reservation now goes on to its deadline.

The first of those fixes also let any run with a round still out go on to 2.6 s. Seeds 6853 and 9781, in which a node pauses at a close in a surge, then degraded a light result. Only a run that has gone on without a switch, or still expects one's first answer, now gets that time.
