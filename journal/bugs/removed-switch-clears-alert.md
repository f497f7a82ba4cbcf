# Removing a flood's switch ended its alert as `cleared`

**Found by.** An independent model tester.

**How it showed.** The switch that carried a flood died and was removed. The alert was `cleared`, though nobody had measured the flood's end.

**Cause.** Results name drained switches, but not removed ones, and alerts went by the results alone.

**Fix.** The alerter reads from the plan's members when a switch last left. A key that has not been seen since ends as `switch_drained`. One that was seen after the removal can still clear, and a switch that only moves does not count.

**Test.** `AlertRulesTest.AKeyThatWentWithARemovedSwitchIsNotCleared` covers the rule. Only the tester's script covered the reading of the members.
