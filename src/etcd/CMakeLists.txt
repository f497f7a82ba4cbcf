needlepoint_module(etcd WALL_CLOCK USES store)
