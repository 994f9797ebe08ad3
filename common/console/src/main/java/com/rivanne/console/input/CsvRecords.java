package com.rivanne.console.input;

import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.dataformat.csv.CsvFactory;
import com.fasterxml.jackson.dataformat.csv.CsvParser;
import com.fasterxml.jackson.dataformat.csv.CsvSchema;
import java.io.FilterReader;
import java.io.IOException;
import java.io.Reader;
import java.util.ArrayList;
import java.util.List;

/** Splits text into records of bounded size, skipping those in which every cell is blank. */
final class CsvRecords {
  private static final int MAX_CELL_LENGTH = 65_536;
  private static final int MAX_CELL_COUNT = 1_024;

  private final EndTrackingReader input;
  private final CsvParser parser;
  private final List<String> cells = new ArrayList<>();
  private int lineNumber;

  CsvRecords(Reader reader, char separator) throws IOException {
    input = new EndTrackingReader(reader);
    parser =
        CsvFactory.builder()
            .enable(CsvParser.Feature.TRIM_SPACES)
            .streamReadConstraints(
                StreamReadConstraints.builder().maxStringLength(MAX_CELL_LENGTH).build())
            .build()
            .createParser(input);
    parser.setSchema(CsvSchema.emptySchema().withColumnSeparator(separator));
  }

  /** Moves to the next record, and returns false at the end of the text. */
  boolean readRecord() throws IOException {
    do {
      cells.clear();
      if (parser.nextToken() == null) {
        return false;
      }
      lineNumber = parser.currentLocation().getLineNr();
      while (parser.nextToken() == JsonToken.VALUE_STRING) {
        if (cells.size() == MAX_CELL_COUNT) {
          throw new StreamConstraintsException("row has more than " + MAX_CELL_COUNT + " cells");
        }
        cells.add(parser.getText());
      }
    } while (cells.stream().allMatch(String::isBlank));
    return true;
  }

  /** Returns the cells of the current record; after a failure, those that precede it. */
  List<String> getCells() {
    return cells;
  }

  /** Returns the line, from 1, on which the current record starts. */
  int getLineNumber() {
    return lineNumber;
  }

  /** Returns whether the current record ends with the text, without a line ending. */
  boolean isUnterminated() {
    return input.atEnd && input.lastCharacter != '\n' && input.lastCharacter != '\r';
  }

  /** The parser reads on only when its buffer is empty, so it meets the end in the last record. */
  private static final class EndTrackingReader extends FilterReader {
    private boolean atEnd;
    private char lastCharacter;

    EndTrackingReader(Reader reader) {
      super(reader);
    }

    @Override
    public int read(char[] buffer, int offset, int length) throws IOException {
      int count = super.read(buffer, offset, length);
      atEnd = count < 0;
      if (count > 0) {
        lastCharacter = buffer[offset + count - 1];
      }
      return count;
    }
  }
}
