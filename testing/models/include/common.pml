/* Definitions that all models share. */

mtype = { nothing };

/* -DREMOVED=name removes one guard, to show that the search then finds a violation. */
#ifndef REMOVED
#define REMOVED nothing
#endif
#define HAS_GUARD(name) (REMOVED != name)
#define GUARD(name, condition) (REMOVED == name || (condition))

#define MIN(left, right) ((left) < (right) -> (left) : (right))
#define MAX(left, right) ((left) > (right) -> (left) : (right))

/* Sets are bit masks. */
#define BIT(index) (1 << (index))
#define CONTAINS(set, index) (((set) >> (index)) & 1)
#define IS_SUBSET(subset, set) (((subset) & ~(set)) == 0)
#define COUNT_RANKS(set) \
  (CONTAINS(set, 0) + CONTAINS(set, 1) + CONTAINS(set, 2) + CONTAINS(set, 3) + CONTAINS(set, 4))

/* Asserts through a variable, so that Spin's report names the property. */
#define CHECK(property, condition) property = (condition); assert(property)

/* Hidden variables are not part of the state. None keeps a value from one d_step to the next. */
hidden int swapped_value;

#define SWAP_WITH_NEXT(array, index) \
  swapped_value = array[index]; array[index] = array[index + 1]; array[index + 1] = swapped_value
