needlepoint_module(live USES packet)
target_link_libraries(live_test PkgConfig::PCAP)
