package com.rivanne.simulation;

import static com.rivanne.simulation.check.Violations.checkRule;

import com.rivanne.storage.Snapshot;
import com.rivanne.storage.SnapshotStore;
import com.rivanne.testkit.disk.MemoryDisk;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Checks that replicas computed the same bytes. Their snapshots at one log index must hold the same
 * state. Their retained files, which hold every order event, the duplicate index and the settled
 * epochs, must be prefixes of one another.
 */
final class ReplicaComparison {
  private record Copy(String nodeName, byte[] bytes) {}

  private final RunContext run;
  private final SimulatedCluster cluster;
  private final Map<String, Copy> firstStateByPosition = new HashMap<>();
  private final Map<String, Copy> longestCopyByPath = new HashMap<>();

  ReplicaComparison(RunContext run, SimulatedCluster cluster) {
    this.run = run;
    this.cluster = cluster;
  }

  void compareReplicas() {
    for (SimulatedNode node : cluster.getNodes()) {
      node.getBackups().forEach(image -> compareSnapshots(node, image, /* isFinalImage= */ false));
      node.takeBackup();
      compareSnapshots(node, node.getBackups().getLast(), /* isFinalImage= */ true);
      // Earlier backups can hold torn suffixes, which a restart had not truncated yet.
      for (var file : node.getBackups().getLast().contentsByPath().entrySet()) {
        if (SimulatedNode.isRetainedFile(file.getKey())) {
          compareCopy(file.getKey(), new Copy(node.getName(), file.getValue()));
        }
      }
    }
  }

  private void compareSnapshots(SimulatedNode node, MemoryDisk.Image image, boolean isFinalImage) {
    MemoryDisk disk = new MemoryDisk(0);
    disk.restoreImage(image);
    for (String path : image.contentsByPath().keySet()) {
      // A replica keeps a damaged snapshot until it has a new one, so a backup may hold one.
      if (SimulatedNode.isSnapshotFile(path)
          && (isFinalImage || !node.isInjectedDamage(path, image.contentsByPath().get(path)))) {
        String groupName = path.substring(0, path.indexOf('/'));
        var store = new SnapshotStore(disk.getRoot().openSubdirectory(groupName));
        Snapshot snapshot = Objects.requireNonNull(store.loadSnapshot());
        compareState(
            groupName + " at index " + snapshot.index(),
            new Copy(node.getName(), snapshot.state()));
      }
    }
  }

  private void compareState(String position, Copy state) {
    Copy first = firstStateByPosition.computeIfAbsent(position, _ -> state);
    checkRule(
        Arrays.equals(first.bytes(), state.bytes()),
        "replicas have the same state",
        position + " differs between " + first.nodeName() + " and " + state.nodeName());
    if (!first.nodeName().equals(state.nodeName())) {
      run.coverage().countEvent("snapshots compared between replicas");
    }
  }

  private void compareCopy(String path, Copy copy) {
    Copy longest = longestCopyByPath.putIfAbsent(path, copy);
    if (longest == null) {
      return;
    }
    int length = Math.min(copy.bytes().length, longest.bytes().length);
    checkRule(
        Arrays.equals(copy.bytes(), 0, length, longest.bytes(), 0, length),
        "replicas have the same files",
        path + " differs between " + longest.nodeName() + " and " + copy.nodeName());
    run.coverage().addCount("file bytes compared between replicas", length);
    if (copy.bytes().length > length) {
      longestCopyByPath.put(path, copy);
    }
  }
}
