# Renaming a site brought a removed switch back

**Found by** an independent model tester of the operator's tools (`site_edit_undoes_removal`).

**How it showed.** The file still listed the switch. After its site was renamed in `[sites]`, it joined again, and results counted it.

**Cause.** A site that the switch never had made it a newcomer, whether or not it was a member.

**Fix.** A switch that has left an address stays out there, whatever its site.

**Test.** The end of `MembershipTest.AFileUndoesNoRequest`.
