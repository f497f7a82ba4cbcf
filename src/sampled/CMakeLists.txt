needlepoint_module(sampled USES emulator bounds net)
