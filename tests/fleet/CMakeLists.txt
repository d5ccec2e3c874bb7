zinnia_add_pytests(fleet)
