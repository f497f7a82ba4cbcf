# A live switch on a tunnel or a bridge missed the losses of the link below

**Found by** the `t-clients` tester, an independent model (`stacked_interface_losses.py`).

**It showed** with a switch on a VXLAN interface, or on a bridge that joins a tap's two legs. Of 100 packets a window, the lower link dropped 50, or lost its carrier.
The results were `exact` 50 and `exact` 0, in 12 of 12 windows, and `status` saw nothing. Now all 12 are degraded, and the calm windows are still `exact`.

**Cause.** The source looked only at its own interface. A tunnel always has a carrier, a bridge has one while any port has, and neither adds up the drops below it.

**Fix.** At each look, `LinkWatcher::Below` asks for the interface's parent and ports, at any depth. `link_losses.cc` judges each as it does the interface itself. A link that comes or goes is a loss too.
A link also counts frames as dropped that the kernel does not understand, such as LLDP. The ring does not see those of a lower link, so a filtered socket counts them there.

**Cost.** One or two more questions to the kernel for each such link, and that socket. A spare port without a carrier degrades every window, as nothing tells it from a tap's broken leg.
So do drops of the lower link's other traffic. This kernel has no VLAN or bond driver, so those are not tested.
`r-captures`, an independent model, reported 32% of a core for a bridge of 200 ports, and found that [other protocols hide drops](other-protocols-hide-drops.md), below a bridge too.

**What stayed open at first.** A tunnel without `dev` may get its frames by any link, and a link in another network namespace was not asked for. Such a tunnel gave `exact` 50 for 100, in 5 of 5 windows (`tunnel_hides_drops`).
[One rule](../vouching-for-a-live-link.md) has since closed both, and replaced the filtered socket's count. That tunnel lies on every link of its namespace, and a link whose lower ones are unknown is never exact, until `lower_links` names them.
The same 5 windows are now degraded.

**Tests.** `LinkLossesOfAStack.*`, above all with `TunnelThatNamesNoLink`, and `LinkLosses.CannotVouchForALinkInAnotherNamespace`.
