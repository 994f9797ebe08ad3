package com.rivanne.configuration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IncarnationGuardTest {
  private static final String NODE_NAME = "matching-1";

  @TempDir private Path root;

  /** Only a successor must be confirmed by its peers, as it must without the file. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void shouldTreatEveryDamagedFileAsMissing(int incarnation) throws IOException {
    var directory = new ClusterDirectory(root);
    NodeAddresses addresses = createAddresses(incarnation);
    IncarnationGuard.recordIncarnation(directory, NODE_NAME, addresses);
    Path file = directory.getIncarnationFile(NODE_NAME);
    byte[] intact = Files.readAllBytes(file);

    for (int bitIndex = 0; bitIndex < Byte.SIZE * intact.length; bitIndex++) {
      byte[] damaged = intact.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(file, damaged);

      assertThat(IncarnationGuard.checkIncarnation(directory, NODE_NAME, addresses))
          .isEqualTo(incarnation == 0);
      assertThat(file).hasBinaryContent(incarnation == 0 ? intact : damaged);
    }
  }

  @Test
  void shouldReadTheFileOfAnEarlierRelease() throws IOException {
    var directory = new ClusterDirectory(root);
    Files.createDirectories(directory.getNodeDirectory(NODE_NAME));
    Files.writeString(directory.getIncarnationFile(NODE_NAME), "0000000100000000\n");

    assertThat(IncarnationGuard.checkIncarnation(directory, NODE_NAME, createAddresses(1)))
        .isTrue();
    assertThatThrownBy(
            () -> IncarnationGuard.checkIncarnation(directory, NODE_NAME, createAddresses(2)))
        .hasMessageContaining("has been replaced");
  }

  /** The address is reserved for documentation, and is never dialed. */
  private static NodeAddresses createAddresses(int incarnation) {
    var port = NodeAddresses.Port.parse("192.0.2.1:9", "0.0.0.0:9");
    return new NodeAddresses(port, null, Map.of(), incarnation, null);
  }
}
