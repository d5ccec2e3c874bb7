zinnia_add_core(relay_key zinnia_base OpenSSL::Crypto)
