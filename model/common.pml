/* Macros that both models use. */

/* check.sh defines each fault switch as a test of `fault_index`, so one verifier runs all. */
hidden byte fault_index;
hidden byte is_progress_checked;
#define read_search_options() \
  c_code { \
    fault_index = atoi(getenv("MODEL_FAULT_INDEX")); \
    is_progress_checked = atoi(getenv("MODEL_CHECKS_PROGRESS")); \
  }

/* A conditional that does not block when its condition is false. */
#define IF if :: (
#define THEN ) ->
#define END :: else -> skip fi

#define get_bit(index) (1 << (index))
#define has_bit(mask, index) (((mask) >> (index)) & 1)
#define add_bits(mask, bits) mask = mask | (bits)
#define remove_bits(mask, bits) mask = mask & ~(bits)
#define get_minimum(left, right) ((left) < (right) -> (left) : (right))
#define raise_to(variable, value) variable = ((variable) < (value) -> (value) : (variable))

/* One atomic protocol step. Each model defines finish_step. */
#define STEP(condition, action) d_step { condition -> action; finish_step() }

/* A step with `variable` set to any index below `count` (at most 6) that satisfies `predicate`. */
#define INDEX_OPTION(predicate, variable, count, index) \
  :: d_step { index < count && predicate(self, index % count) -> variable = index }
#define INDEXED_STEP(predicate, variable, count, action) \
  atomic { \
    if \
    INDEX_OPTION(predicate, variable, count, 0) INDEX_OPTION(predicate, variable, count, 1) \
    INDEX_OPTION(predicate, variable, count, 2) INDEX_OPTION(predicate, variable, count, 3) \
    INDEX_OPTION(predicate, variable, count, 4) INDEX_OPTION(predicate, variable, count, 5) \
    fi; \
    d_step { action; finish_step() } \
  }

/* Asserts through the hidden variable `property`, so that Spin prints the property's name. */
#define check_property(property, condition) property = (condition); assert(property)

/*
 * A progress check runs the protocol ahead within one d_step and then restores the state, so it
 * covers every reachable state and adds none.
 */
c_decl { static char saved_state[1024]; }
#define save_state() c_code { memcpy(saved_state, &now, vsize); }
#define restore_state() c_code { memcpy(&now, saved_state, vsize); }
