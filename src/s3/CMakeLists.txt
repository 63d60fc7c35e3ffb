find_package(pugixml CONFIG REQUIRED GLOBAL)

tidepool_add_module(s3 DEPENDS tidepool_http pugixml::pugixml)
