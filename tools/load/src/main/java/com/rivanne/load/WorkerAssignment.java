package com.rivanne.load;

import com.rivanne.protocol.FirmSet;
import java.util.List;

/** The share of a run that one event loop sends. */
record WorkerAssignment(long seed, List<List<Integer>> firmsByConnection) {
  static WorkerAssignment of(long seed, List<FirmSet> firmSets) {
    return new WorkerAssignment(
        seed, firmSets.stream().map(firms -> firms.streamFirms().boxed().toList()).toList());
  }

  List<FirmSet> toFirmSets() {
    return firmsByConnection.stream()
        .map(firms -> FirmSet.of(firms.stream().mapToInt(Integer::intValue).toArray()))
        .toList();
  }
}
