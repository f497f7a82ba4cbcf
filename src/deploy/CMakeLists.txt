needlepoint_module(deploy USES traffic etcd)
target_link_libraries(deploy_test np_node)
