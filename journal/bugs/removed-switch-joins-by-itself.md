# A removed switch came back from another address

**Found by** the independent model tester `deployment` (`removed_switch_joins_by_itself`).

**How it showed.** A second process waited for a switch's name. One second after `node rm`, it had joined under that name.

**Cause.** A removal kept out only the name at its own address. A test even asked for that, against the manual.

**Fix.** A name that was removed joins again only by request, at any address. The process logs the command.

**Test.** `MembershipTest.ARemovedSwitchStaysOutAtAnyAddressUntilARequest`, in place of `ARemovedSwitchsNameIsFreeForAnotherAddress`.
