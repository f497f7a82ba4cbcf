# Alerts never ended while a switch was missing, and hid the next attack

A certain alert was cleared only when its key was certainly absent, which no key is while a switch is missing. Among 200 switches one nearly always is.
So nobody heard that an attack was over. The next one on that key got no `start`, and no event at all if it was only suspected, or came within five minutes at under twice the size.

## The rule

An alert ends, as `no_longer_seen`, when the switches that report have lacked its key for the end hold, unless one that is still missing went missing while the key disappeared.
An alert that stays open gets an `update` when its key is back after that hold.

| option | outcome |
|---|---|
| End it whenever the switches that report lack the key | An attack that enters at one switch would end when that switch fails. Receivers written for 0.6.0 may lift a block on any `end`. |
| End it after a long time in doubt | The same, only later, and it needs a constant. |
| Never end it, but send an `update` that says so, and an `end` just before the next `start` | Keeps 0.6.0's words. But no pager's incident would close, and the list of alerts would fill with past victims. |
| End it if only those switches are missing that were when it was last seen | When other switches are down each minute, one change at the wrong time keeps it open for good. |
| Wait for every switch that reported at any time during the alert | A switch that dies in a long attack keeps it open, though the attack was seen without it. |
| **Ask when each outage began** | Chosen. The query keeps one window for each missing switch, and each alert keeps one more. |

A key that is back only as a suspect gets one suspected `update`, and the alert stays certain. Making the alert suspected again would be simpler,
but a receiver that drops suspected events would then miss the `end` of an alert that it had acted on.

## What results had to add

A first design read only `affected` and `suspects`. It would have ended alerts in mid-attack in two ways.

- With a switch missing, every entry has the reason `switch_missing`. So a throttled run, which lists no suspects, looked like a quiet network. Results now say `suspects_complete`.
- A switch that drops packets under a flood is missing, and yet is where the flood is seen. Its death would have looked like the end of the flood. Results now list it in `partial`.

## Measured

`small-outage` on the rig (virtual time, live plans, all counted), seed 612, 80 windows, 300,000 packets a second and 30 attacks a minute. A switch was down in every window, and no result was wrong.
The same results went through the alert rules twice, the first time without `suspects_complete`, which turns the new `end` off.

| | without it | with it |
|---|---|---|
| certain alerts that ended | 0 | 180 |
| still open at the finish, though unseen for the end hold | 178 | 7 |
| `start` events | 304 | 313 |

163 ended two windows after their key was last seen, as with no switch down. The other 17 waited 22 to 24 windows, for a switch to return.
The suspects were complete in 7,966 of 7,968 results. In one of the other two, a carpet attack had 200 victims and `suddenly_popular` suspected 30. No alert rule can mend that.

The fault test's checker first demanded this `end` also in a window that ruled the key out, where the hold for `cleared` applies, and failed a sound run.
Once mended, it passed that record, and agreed with the product on 3,000 random histories of 24 windows.

**Tests.** `ASuspectedAttackOnAKeyLongInDoubtHasAnEvent`, `AttacksStartAndEndWhileASwitchIsMissing` and `AKeyThatMayHaveGoneWithASwitchKeepsItsAlert` play the rules.
`CertainAlerts.EndDuringAnOutageUnlessTheirKeyWentWithTheSwitch` runs the real roles. The property tests judge `suspects_complete`, and the fault test's checker has the rule.
Two older tests expected no event for a suspect after three windows in doubt. They now expect its `update`.
