package com.rivanne.settlement;

/** Rows that are ordered by firm, and are read in batches of ascending firms. Blocks. */
@FunctionalInterface
interface RowSource {
  /**
   * Adds the rows of the current batch of {@code sums}.
   *
   * @return a firm after the batch before which no row remains, or {@link FirmSums#NO_FIRM}
   */
  int addRows(FirmSums sums);
}
