pkg_check_modules(PCAP REQUIRED IMPORTED_TARGET GLOBAL libpcap)
needlepoint_module(packet USES base LIBRARIES PkgConfig::PCAP absl::int128)
