package com.rivanne.cluster.credential;

import static org.assertj.core.api.Assertions.assertThat;

import com.rivanne.cluster.ledger.CredentialsResponse;
import com.rivanne.cluster.recovery.ClientAccess;
import com.rivanne.codec.ByteWriter;
import com.rivanne.protocol.FirmSet;
import com.rivanne.transport.Connection;
import org.junit.jupiter.api.Test;

class CredentialTableTest {
  private static final Credential FIRST = Credential.forToken("acme", "1", FirmSet.of(7));
  private static final Credential SECOND = Credential.forToken("acme", "2", FirmSet.of(7));

  private final CredentialTable table = new CredentialTable();

  @Test
  void shouldKeepOneValidCredentialForEachName() {
    table.applyChange(new CredentialChange(FIRST, false));
    table.applyChange(new CredentialChange(SECOND, false));

    assertThat(table.getValidCredentials()).containsExactly(FIRST);
    assertThat(table.hasApplied(new CredentialChange(SECOND, false))).isFalse();
  }

  @Test
  void shouldIgnoreDelayedDuplicates() {
    table.applyChange(new CredentialChange(FIRST, false));
    table.applyChange(new CredentialChange(FIRST, true));
    table.applyChange(new CredentialChange(FIRST, false));
    table.applyChange(new CredentialChange(SECOND, false));
    table.applyChange(new CredentialChange(FIRST, true));

    assertThat(table.getValidCredentials()).containsExactly(SECOND);
  }

  @Test
  void shouldFitInOneFrameWhenFullAndRevoked() {
    for (int index = 0; table.getChangeCount() == index; index++) {
      String name = "%063d".formatted(index);
      table.applyChange(
          new CredentialChange(Credential.forToken(name, name, FirmSet.of(7)), false));
    }
    table
        .getValidCredentials()
        .forEach(valid -> table.applyChange(new CredentialChange(valid, true)));

    ByteWriter frame = new ByteWriter();
    new CredentialsResponse(1, true, 1, 0, table.getChangesFrom(0), ClientAccess.INITIAL)
        .writeTo(frame);
    assertThat(table.getValidCredentials()).isEmpty();
    assertThat(frame.toByteArray().length).isLessThan(Connection.MAX_FRAME_BYTES);
  }
}
