package com.rivanne.cluster.ledger;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.FormatVersions;
import com.rivanne.transport.Connection;

/** The frames that a ledger replica sends and a gateway echoes, which proves both directions. */
public final class GatewayProbes {
  private static final int VERSION = 1;

  private GatewayProbes() {}

  public static void sendProbe(Connection connection) {
    connection.beginFrame().writeByte(VERSION);
    connection.endFrame();
  }

  public static void checkProbe(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "gateway probe");
  }
}
