zinnia_add_library(tls zinnia_base OpenSSL::SSL)
