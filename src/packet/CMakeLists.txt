needlepoint_module(packet USES base)
