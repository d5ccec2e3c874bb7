zinnia_add_core(stream zinnia_tunnel)
