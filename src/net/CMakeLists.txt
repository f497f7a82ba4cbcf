needlepoint_module(net USES messages)
