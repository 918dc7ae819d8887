add_module(api PUBLIC roundtrip::cluster nlohmann_json::nlohmann_json PRIVATE prometheus-cpp::core)

# Embeds the status page as a raw string literal.
set_property(DIRECTORY APPEND PROPERTY CMAKE_CONFIGURE_DEPENDS server/status_page.html)
file(READ server/status_page.html status_page)
file(CONFIGURE OUTPUT ${PROJECT_BINARY_DIR}/generated/api/server/status_page.inc
     CONTENT "R\"html(@status_page@)html\"" @ONLY)
