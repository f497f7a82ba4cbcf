# A group's alert never named the victims that its notice or its start hold had passed over

**Found by** two independent model testers (`core` and `outlets`).

**How it showed.** With one slow switch, an `exact` result had three victims and the alert's events listed two. A carpet of one window lost 1,664 of 2,048. With a start hold, the victims of the hold's windows were lost with no fault at all.

**Cause.** Prefixes were gathered only in a step that could cause an event. The result of an early alert's window may cause none, as receivers drop repeats by `id` and `window`.

**Fix.** Every result and notice extends the stored prefixes. If no event has had them, the next window gives a certain `update`, even if the group has no row in it.
Giving grouped queries no notices would have been simpler, but their alerts would again wait for every slow switch.

**Cost.** Those victims are in an event one window later than without the notice. `/v1/alerts` has them at once.

**Tests.** `NoticeTest.TheNextWindowTellsOfTheVictimsThatAGroupsNoticeLacked`, `AlertRulesTest.AGroupsStartListsTheVictimsOfItsHold` and `Notices.OnlyEverAddToTheAlerts`.
