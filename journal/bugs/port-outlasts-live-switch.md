# `up` just after `down` found a live switch's port in use

**Found by** a full run of CI, once. The independent model tester `inputs` had left it as a lead.

**How it showed.** `test_a_restore_gives_each_interface_back_to_its_switch` failed with "Address already in use".

**Cause.** Not proved. The ending process seems to give up its lock before its listener, with the slow closing of its packet rings in between.

**Fix.** A switch tries its port for a second before it gives up.

**Test.** None that fails at will.
