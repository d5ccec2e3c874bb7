// The next version of counter.c, whose values have one more field.
#define HAS_BYTES
#include "counter.c"
