package com.rivanne.replication;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.rivanne.codec.ByteWriter;
import com.rivanne.storage.Directory;
import com.rivanne.storage.FileFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DataDirectoryVersionTest {
  private static final String FILE_NAME = "identity";

  private final ListCluster cluster = new ListCluster();

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void shouldMakeADirectoryOfAnEarlierVersionUnreadableForItsRelease(int version) {
    cluster.commitValues(3);
    rewriteIdentity(version);

    cluster.startNode(2);

    cluster.assertReplicasConverge();
    assertThatThrownBy(
            () -> new FileFormat("RVID", version).readFile(cluster.disks[2].getRoot(), FILE_NAME))
        .hasMessageContaining("format version 7");
  }

  @Test
  void shouldRefuseADirectoryOfALaterRelease() {
    rewriteIdentity(8);

    assertThatThrownBy(() -> cluster.startNode(2))
        .hasMessage("file identity has format version 8, but this release supports version 7");
  }

  private void rewriteIdentity(int version) {
    cluster.cutPower(2);
    Directory root = cluster.disks[2].getRoot();
    ByteWriter content = new ByteWriter();
    content.writeString(new FileFormat("RVID", 7).readFile(root, FILE_NAME).readString());
    new FileFormat("RVID", version).writeFile(root, FILE_NAME, content);
  }
}
