package com.rivanne.raft;

import com.rivanne.codec.ByteReader;
import com.rivanne.codec.ByteWriter;
import com.rivanne.codec.ListCodec;
import com.rivanne.codec.MalformedDataException;
import com.rivanne.raft.Message.Append;
import com.rivanne.raft.Message.AppendAccepted;
import com.rivanne.raft.Message.AppendRejected;
import com.rivanne.raft.Message.Attestation;
import com.rivanne.raft.Message.Body;
import com.rivanne.raft.Message.CommitNotice;
import com.rivanne.raft.Message.Handshake;
import com.rivanne.raft.Message.Heartbeat;
import com.rivanne.raft.Message.HeartbeatResponse;
import com.rivanne.raft.Message.OrphanedEntries;
import com.rivanne.raft.Message.ProcessClaim;
import com.rivanne.raft.Message.Resignation;
import com.rivanne.raft.Message.SnapshotNotice;
import com.rivanne.raft.Message.TermNotice;
import com.rivanne.raft.Message.TimeoutNow;
import com.rivanne.raft.Message.Vote;
import com.rivanne.raft.Message.VoteRequest;
import java.util.List;

/**
 * The self-delimiting wire format of a {@link Message}: two 64-bit boot IDs, the term, a type code,
 * and the body's components in declaration order. Numbers other than boot IDs are varints.
 */
public final class MessageCodec {
  /** The version of this format, which hosts compare when they connect. */
  public static final int VERSION = 8;

  private static final int APPEND = 0;
  private static final int APPEND_ACCEPTED = 1;
  private static final int APPEND_REJECTED = 2;
  private static final int COMMIT_NOTICE = 3;
  private static final int SNAPSHOT_NOTICE = 4;
  private static final int HEARTBEAT = 5;
  private static final int HEARTBEAT_RESPONSE = 6;
  private static final int TIMEOUT_NOW = 7;
  private static final int RESIGNATION = 8;
  private static final int VOTE_REQUEST = 9;
  private static final int VOTE = 10;
  private static final int TERM_NOTICE = 11;
  private static final int HANDSHAKE = 12;
  private static final int ORPHANED_ENTRIES = 13;
  private static final Trust[] TRUST_LEVELS = Trust.values();

  private MessageCodec() {}

  public static void writeMessage(Message message, ByteWriter writer) {
    writer.writeLong(message.senderBootId());
    writer.writeLong(message.receiverBootId());
    writer.writeVarLong(message.term());
    writeBody(message.body(), writer);
  }

  /** Returns a message whose entries borrow the array of {@code reader}. */
  public static Message readMessage(ByteReader reader) {
    return new Message(
        reader.readLong(), reader.readLong(), reader.readVarLong(), readBody(reader));
  }

  private static void writeBody(Body body, ByteWriter writer) {
    switch (body) {
      case Append(long previousIndex, long previousTerm, long commitIndex, List<Entry> entries) -> {
        writeFields(writer, APPEND, previousIndex, previousTerm, commitIndex);
        writeEntries(entries, writer);
      }
      case OrphanedEntries(LogEnd previous, List<Entry> entries) -> {
        writeFields(writer, ORPHANED_ENTRIES, previous.index(), previous.term());
        writeEntries(entries, writer);
      }
      case AppendAccepted(long matchIndex) -> writeFields(writer, APPEND_ACCEPTED, matchIndex);
      case CommitNotice(long commitIndex) -> writeFields(writer, COMMIT_NOTICE, commitIndex);
      case AppendRejected(long previousIndex, long hintIndex, long hintTerm) ->
          writeFields(writer, APPEND_REJECTED, previousIndex, hintIndex, hintTerm);
      case SnapshotNotice(long baseIndex, long baseTerm) ->
          writeFields(writer, SNAPSHOT_NOTICE, baseIndex, baseTerm);
      case Heartbeat(
              long commitIndex,
              long lastIndex,
              long readRound,
              Membership membership,
              BootVector boots) -> {
        writeFields(writer, HEARTBEAT, commitIndex, lastIndex, readRound);
        membership.writeTo(writer);
        boots.writeTo(writer);
      }
      case HeartbeatResponse(
              long readRound,
              long membershipVersion,
              boolean electable,
              int connectivity,
              BootVector boots) -> {
        writeFields(writer, HEARTBEAT_RESPONSE, readRound, membershipVersion);
        writer.writeBoolean(electable);
        writer.writeVarInt(connectivity);
        boots.writeTo(writer);
      }
      case TimeoutNow() -> writer.writeByte(TIMEOUT_NOW);
      case Resignation() -> writer.writeByte(RESIGNATION);
      case TermNotice() -> writer.writeByte(TERM_NOTICE);
      case VoteRequest(
              boolean preVote,
              long lastIndex,
              long lastTerm,
              Membership membership,
              BootVector boots) -> {
        writer.writeByte(VOTE_REQUEST);
        writer.writeBoolean(preVote);
        writer.writeVarLong(lastIndex);
        writer.writeVarLong(lastTerm);
        membership.writeTo(writer);
        boots.writeTo(writer);
      }
      case Vote(boolean preVote, Attestation attestation) -> {
        writer.writeByte(VOTE);
        writer.writeBoolean(preVote);
        writeAttestation(attestation, writer);
      }
      case Handshake handshake -> {
        writer.writeByte(HANDSHAKE);
        writer.writeBoolean(handshake.replyRequested());
        writeClaim(handshake.claim(), writer);
        writeClaim(handshake.rivalClaim(), writer);
        writeAttestation(handshake.attestation(), writer);
      }
    }
  }

  private static Body readBody(ByteReader reader) {
    int typeCode = reader.readByte();
    return switch (typeCode) {
      case APPEND ->
          new Append(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              readEntries(reader));
      case ORPHANED_ENTRIES ->
          new OrphanedEntries(
              new LogEnd(reader.readVarLong(), reader.readVarLong()), readEntries(reader));
      case APPEND_ACCEPTED -> new AppendAccepted(reader.readVarLong());
      case COMMIT_NOTICE -> new CommitNotice(reader.readVarLong());
      case APPEND_REJECTED ->
          new AppendRejected(reader.readVarLong(), reader.readVarLong(), reader.readVarLong());
      case SNAPSHOT_NOTICE -> new SnapshotNotice(reader.readVarLong(), reader.readVarLong());
      case HEARTBEAT ->
          new Heartbeat(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readVarLong(),
              Membership.readFrom(reader),
              BootVector.readFrom(reader));
      case HEARTBEAT_RESPONSE ->
          new HeartbeatResponse(
              reader.readVarLong(),
              reader.readVarLong(),
              reader.readBoolean(),
              reader.readVarInt(),
              BootVector.readFrom(reader));
      case TIMEOUT_NOW -> new TimeoutNow();
      case RESIGNATION -> new Resignation();
      case TERM_NOTICE -> new TermNotice();
      case VOTE_REQUEST ->
          new VoteRequest(
              reader.readBoolean(),
              reader.readVarLong(),
              reader.readVarLong(),
              Membership.readFrom(reader),
              BootVector.readFrom(reader));
      case VOTE -> new Vote(reader.readBoolean(), readAttestation(reader));
      case HANDSHAKE ->
          new Handshake(
              reader.readBoolean(), readClaim(reader), readClaim(reader), readAttestation(reader));
      default -> throw new MalformedDataException("unknown Raft message type " + typeCode);
    };
  }

  private static void writeClaim(ProcessClaim claim, ByteWriter writer) {
    writer.writeLong(claim.processId());
    writer.writeLong(claim.dismissedId());
    writer.writeLong(claim.announcedBootId());
  }

  private static ProcessClaim readClaim(ByteReader reader) {
    return new ProcessClaim(reader.readLong(), reader.readLong(), reader.readLong());
  }

  private static void writeEntries(List<Entry> entries, ByteWriter writer) {
    writer.writeVarInt(entries.size());
    for (int offset = 0; offset < entries.size(); offset++) {
      entries.get(offset).writeTo(writer);
    }
  }

  private static List<Entry> readEntries(ByteReader reader) {
    // Almost every append has one entry, whose list needs no array.
    if (reader.peekByte() == 1) {
      reader.skipBytes(1);
      return List.of(Entry.readFrom(reader));
    }
    return ListCodec.readList(reader, Entry::readFrom);
  }

  private static void writeFields(ByteWriter writer, int typeCode, long field) {
    writer.writeByte(typeCode);
    writer.writeVarLong(field);
  }

  private static void writeFields(ByteWriter writer, int typeCode, long first, long second) {
    writeFields(writer, typeCode, first);
    writer.writeVarLong(second);
  }

  private static void writeFields(
      ByteWriter writer, int typeCode, long first, long second, long third) {
    writeFields(writer, typeCode, first, second);
    writer.writeVarLong(third);
  }

  private static void writeAttestation(Attestation attestation, ByteWriter writer) {
    writer.writeByte(attestation.trust().ordinal());
    writer.writeBoolean(attestation.mayCreateGroup());
    attestation.membership().writeTo(writer);
    attestation.boots().writeTo(writer);
    writer.writeVarLong(attestation.logEnd().index());
    writer.writeVarLong(attestation.logEnd().term());
  }

  private static Attestation readAttestation(ByteReader reader) {
    return new Attestation(
        reader.readEnum(TRUST_LEVELS),
        reader.readBoolean(),
        Membership.readFrom(reader),
        BootVector.readFrom(reader),
        new LogEnd(reader.readVarLong(), reader.readVarLong()));
  }
}
