package com.rivanne.verification.event;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.module.SimpleModule;
import com.fasterxml.jackson.databind.ser.std.ToStringSerializer;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.OutputStreamWriter;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipException;

/** A record on disk: gzip-compressed JSON lines, a header and then one event each. Thread-safe. */
public final class RecordFile implements Closeable {
  private static final String HEADER = "{\"format\":\"rivanne-record\",\"version\":1}";
  private static final int BUFFER_BYTES = 64 << 10;
  private static final JsonMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .addModule(
              new SimpleModule()
                  .addSerializer(Instant.class, ToStringSerializer.instance)
                  .addDeserializer(Instant.class, new InstantDeserializer()))
          .registerSubtypes(Event.class.getPermittedSubclasses())
          .build();

  private final Writer writer;

  /** Creates {@code file}, which must not exist. */
  public RecordFile(Path file) throws IOException {
    var output = Files.newOutputStream(file, StandardOpenOption.CREATE_NEW);
    writer = new OutputStreamWriter(new GZIPOutputStream(output, BUFFER_BYTES), UTF_8);
    writer.write(HEADER + "\n");
  }

  /** Reads all events, or throws {@link InvalidRecordException}. */
  public static List<Event> readEvents(Path file) throws IOException {
    List<Event> events = new ArrayList<>();
    try (InputStream input = Files.newInputStream(file);
        var reader =
            new BufferedReader(
                new InputStreamReader(new GZIPInputStream(input, BUFFER_BYTES), UTF_8))) {
      if (!HEADER.equals(reader.readLine())) {
        throw new InvalidRecordException("line 1 is not " + HEADER);
      }
      for (String line = reader.readLine(); line != null; line = reader.readLine()) {
        events.add(MAPPER.readValue(line, Event.class));
      }
      return events;
    } catch (JsonProcessingException exception) {
      throw new InvalidRecordException(
          "line " + (events.size() + 2) + ": " + exception.getOriginalMessage(), exception);
    } catch (ZipException | EOFException exception) {
      throw new InvalidRecordException("the file is not a complete gzip stream", exception);
    }
  }

  public synchronized void appendEvent(Event event) {
    try {
      writer.write(MAPPER.writeValueAsString(event) + "\n");
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    writer.close();
  }

  private static final class InstantDeserializer extends JsonDeserializer<Instant> {
    @Override
    public Instant deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Instant.parse(parser.getText());
    }
  }
}
