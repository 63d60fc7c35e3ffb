cmake_minimum_required(VERSION 3.25)
project(TidepoolExample LANGUAGES CXX)

find_package(Tidepool 0.1 REQUIRED)
add_executable(publish_and_read publish_and_read.cc)
target_link_libraries(publish_and_read PRIVATE Tidepool::tidepool)
