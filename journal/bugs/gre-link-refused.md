# A switch refused the GRE links that the manual lists

**It showed** as "its link type is not supported" for the hardware types of `gre`, `ip6gre` and `ip6tnl`.

**Cause.** The list of link types lacked them, though the list of tunnel kinds had them.

**Fix.** They are read as raw IP. A GRE link with no fixed other end shows a raw socket the outer headers too, so the frame is taken from the ring's offset of the network header.
A `SOCK_DGRAM` socket would do the same, but cannot have the header that tells of merged frames.

**Not tried** on a real GRE link, as the test kernel has none. The test gives a tun device each of the three types.
