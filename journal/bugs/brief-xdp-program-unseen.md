# An XDP program that came and went between two looks dropped frames unseen

**Found by** the independent model tester `inputs`.

**How it showed.** 2,000 frames were an `exact` 1,000.

**Cause.** Only the states at two looks were compared.

**Fix.** The switch also listens to the kernel's announcements of changed links. That covers a port that joins and leaves a bridge too. A missed announcement is a doubt.

**Test.** `LinkLossesOfAStack.LosesPacketsWhileALinkHasAnXdpProgram` and `LinkLosses.APortThatComesOrGoesIsALoss` have a new case each. Both failed before the fix.

**Left.** The manual still assumes that a program attached by a BPF link stays for one look, as we know of no announcement for those.
