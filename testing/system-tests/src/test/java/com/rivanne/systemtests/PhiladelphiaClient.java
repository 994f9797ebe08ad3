package com.rivanne.systemtests;

import com.paritytrading.philadelphia.FIXConfig;
import com.paritytrading.philadelphia.FIXConnection;
import com.paritytrading.philadelphia.FIXConnectionStatusListener;
import com.paritytrading.philadelphia.FIXMessage;
import com.paritytrading.philadelphia.FIXMessageListener;
import com.paritytrading.philadelphia.FIXVersion;
import com.rivanne.client.ClientCredential;
import com.rivanne.configuration.Address;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.channels.GatheringByteChannel;
import java.nio.channels.ReadableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.util.Arrays;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;

/**
 * An initiator on Philadelphia, an engine that shares nothing with QuickFIX/J. One thread may
 * receive while another sends and flushes.
 */
final class PhiladelphiaClient implements AutoCloseable {
  private final Socket socket;
  private final ByteBuffer input = ByteBuffer.allocate(64 << 10).limit(0);
  private final ByteArrayOutputStream output = new ByteArrayOutputStream();
  private final FIXConnection connection;
  private final FIXMessage outbound;
  private boolean loggedOn;

  /** Connects and logs on, with {@code logonFields} as in {@link #sendMessage}. */
  PhiladelphiaClient(
      Address address,
      ClientCredential credential,
      String sender,
      String target,
      FIXMessageListener listener,
      Object... logonFields)
      throws IOException, GeneralSecurityException {
    var trustManagers = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
    trustManagers.init(createTrustStore(credential));
    SSLContext context = SSLContext.getInstance("TLSv1.3");
    context.init(null, trustManagers.getTrustManagers(), null);
    socket = context.getSocketFactory().createSocket(address.host(), address.port());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout((int) Polling.TIMEOUT.toMillis());
    FIXConfig config =
        FIXConfig.newBuilder()
            .setVersion(FIXVersion.FIX_4_4)
            .setSenderCompID(sender)
            .setTargetCompID(target)
            .setFieldCapacity(256)
            .setRxBufferCapacity(input.capacity())
            .build();
    connection =
        new FIXConnection(
            new MemoryChannel(),
            config,
            listener,
            new StatusListener(),
            System.currentTimeMillis());
    outbound = connection.create();
    sendMessage(
        'A',
        Stream.concat(Stream.of(98, 0, 108, 30, 554, credential.token()), Stream.of(logonFields))
            .toArray());
    flushOutput();
    while (!loggedOn) {
      receiveMessages();
    }
  }

  static KeyStore createTrustStore(ClientCredential credential)
      throws IOException, GeneralSecurityException {
    KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
    store.load(null, null);
    store.setCertificateEntry("authority", credential.authority());
    return store;
  }

  static List<Address> readFixAddresses(Path credentialFile) throws IOException {
    Properties properties = new Properties();
    try (InputStream stream = Files.newInputStream(credentialFile)) {
      properties.load(stream);
    }
    return Stream.of(properties.getProperty("fix_gateways").split(","))
        .map(Address::parse)
        .toList();
  }

  /** Buffers a message whose {@code fields} are tags and values in turn. */
  synchronized void sendMessage(char type, Object... fields) throws IOException {
    connection.setCurrentTimeMillis(System.currentTimeMillis());
    connection.prepare(outbound, type);
    for (int index = 0; index < fields.length; index += 2) {
      outbound.addField((Integer) fields[index]).setString(fields[index + 1].toString());
    }
    if (type != 'A' && type != 'e') {
      outbound.addField(60).setString(connection.getCurrentTimestamp());
    }
    connection.send(outbound);
  }

  void flushOutput() throws IOException {
    byte[] bytes;
    synchronized (this) {
      bytes = output.toByteArray();
      output.reset();
    }
    socket.getOutputStream().write(bytes);
  }

  /** Blocks for one read of the socket. */
  void receiveMessages() throws IOException {
    int byteCount = socket.getInputStream().read(input.array());
    if (byteCount < 0) {
      throw new EOFException("the gateway closed the connection");
    }
    input.position(0).limit(byteCount);
    synchronized (this) {
      while (input.hasRemaining()) {
        connection.receive();
      }
    }
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }

  /** Keeps socket calls, which can block, outside the lock. */
  private final class MemoryChannel implements ReadableByteChannel, GatheringByteChannel {
    @Override
    public int read(ByteBuffer target) {
      int byteCount = Math.min(input.remaining(), target.remaining());
      target.put(input.array(), input.position(), byteCount);
      input.position(input.position() + byteCount);
      return byteCount;
    }

    @Override
    public int write(ByteBuffer source) {
      byte[] bytes = new byte[source.remaining()];
      source.get(bytes);
      output.writeBytes(bytes);
      return bytes.length;
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) {
      return Arrays.stream(sources, offset, offset + length).mapToLong(this::write).sum();
    }

    @Override
    public long write(ByteBuffer[] sources) {
      return write(sources, 0, sources.length);
    }

    @Override
    public boolean isOpen() {
      return true;
    }

    @Override
    public void close() {}
  }

  private final class StatusListener implements FIXConnectionStatusListener {
    @Override
    public void logon(FIXConnection source, FIXMessage message) {
      loggedOn = true;
    }

    @Override
    public void logout(FIXConnection source, FIXMessage message) throws IOException {
      throw new IOException("logged out: " + message);
    }

    @Override
    public void reject(FIXConnection source, FIXMessage message) throws IOException {
      throw new IOException("rejected: " + message);
    }

    @Override
    public void close(FIXConnection source, String cause) throws IOException {
      throw new IOException(cause);
    }

    @Override
    public void tooLowMsgSeqNum(FIXConnection source, long received, long expected)
        throws IOException {
      throw new IOException("MsgSeqNum " + received + " is below " + expected);
    }

    @Override
    public void sequenceReset(FIXConnection source) {}
  }
}
