find_package(Threads REQUIRED)
add_executable(packet_delay packet_delay.cc)
target_link_libraries(packet_delay PRIVATE Threads::Threads)
