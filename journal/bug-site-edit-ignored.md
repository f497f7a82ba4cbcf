# A switch that was taken out of `[sites]` stayed in its site

**Found by** the `t-operator` tester. Results by site were exact, and counted the switch in its old site.

**Cause.** A file that gives a switch no site accepted any, because `node add --site` may have given it one.

**Fix.** A switch of the first plan can only have had its site from the file. If the file no longer gives it one, it asks for its own.

**Still open** for a switch that joined or moved later, as plans do not say where its site came from. Spell out its own site in the file.

**Tests.** `ClusterFileTest.AFirstSwitchThatIsTakenOutOfItsSiteAsksForItsOwn`, and `KnownBugALaterSwitchThatIsTakenOutOfItsSiteAsksForItsOwn`.
