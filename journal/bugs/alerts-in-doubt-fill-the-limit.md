# Alerts in doubt filled the limit, and new attacks went unnamed

A certain alert is cleared only when its key is certainly absent, which no key is while a switch is missing. Among 200 switches one
nearly always is. So each past victim kept its place, and after 1,000 of them a query's new attacks shared the alert without a key.
`AlertsLeftInDoubtGiveWayToNewAttacks` shows it. The limit of 200 kB did the same: with keys of 2 kB, 9 of 90 new ones started in the second window, and none after that.

The test found two more ways to lose a `start`. Places were given out before the window's ended alerts had left theirs. And the shared
alert took one of the 1,000 places, so that the 1,000th row had none for as long as the shared alert lasted, which that row kept alive.

## The rule

Only the keys of the present result compete for places, rows before suspects. Every other alert stays while there is room, and the one
that has gone longest without being a row or suspected gives way first. Its `end` has the reason `displaced`, so `cleared` keeps its meaning.

| option | outcome |
|---|---|
| End an alert after so long in doubt | Needs a constant, ends alerts though there is room, and a fast carpet attack still fills the limit within any such time. |
| Clear an alert that is absent on the switches that reported | The attack may enter at the missing switch. Receivers lift blocks on `cleared`. |
| Raise the limit | One transaction holds a query's alerts and their events, and the pile has no bound. |
| Displace by the time of the latest event | Needs no new state, but is up to five minutes off, so a flood that is in doubt for a window could go before an old pulse. It breaks ties, which orders the alerts that 0.6.0 stored. |
| **Displace by the first window without the key** | Chosen. It costs a write when a key goes into doubt or comes back. |

Keys that waited in doubt for their start hold used to give way first. They now take their turn with the others. Otherwise a full table
would restart the hold of every attack that is in doubt now and then.

Within a window, a query's `end` events now come before its `start` and `update` events.

## Left open

- A window with over 1,000 rows and suspects still has a shared alert for the rest.

Such alerts also hid a later attack on their key. They now [end during the outage](alerts-never-end-in-an-outage.md).
