needlepoint_module(messages USES planning)
