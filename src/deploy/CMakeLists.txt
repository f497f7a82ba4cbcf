needlepoint_module(deploy USES archive traffic etcd)
target_link_libraries(deploy_test np_node)
