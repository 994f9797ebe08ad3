package com.rivanne.load;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.datatype.jsr310.JavaTimeModule;
import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.FormatVersions;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.transport.Connection;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Frames a {@link ControlMessage} as a version byte and a JSON string. */
final class ControlCodec {
  private static final int VERSION = 1;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .addModule(new JavaTimeModule())
          // Getters of derived values, such as a phase's duration in nanoseconds, are written too.
          .disable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .registerSubtypes(ControlMessage.class.getDeclaredClasses())
          .build();

  private ControlCodec() {}

  static void sendMessage(Connection connection, ControlMessage message) {
    try {
      String json = MAPPER.writeValueAsString(message);
      ByteWriter frame = connection.beginFrame();
      frame.writeByte(VERSION);
      frame.writeString(json);
      connection.endFrame();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static ControlMessage readMessage(ByteReader frame) {
    FormatVersions.checkVersion(frame, VERSION, "load control");
    try {
      return MAPPER.readValue(frame.readString(), ControlMessage.class);
    } catch (IOException exception) {
      throw new MalformedDataException("invalid load control message: " + exception.getMessage());
    }
  }
}
