# A drain raises an alert for low traffic at that switch

**Found by** an independent model tester of the fixes.

**How it showed.** A long query for low counts by `switch` raised a certain alert about a switch that was drained in mid-window.

**Cause.** Since our fix of drains in long windows, the switch counts until its drain, and its row raises alerts.

**Fix.** The same holds for a switch that joins or leaves. The result names all such switches in `cut_short`, but only if too few packets can make a row of its query, and their rows start no alert. Muting every row of a partly drained switch would have been simpler, but would hide a flood there for up to an hour after an undrain.

**Test.** `LongMembersTest.ASwitchIsCutShortWhereTooFewPacketsCanMakeARow` and `AlertRulesTest.ARowThatIsCutShortStartsNoAlertAndEndsNone`. Both failed when we undid the fix.
