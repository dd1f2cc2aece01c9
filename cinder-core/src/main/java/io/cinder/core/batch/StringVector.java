package io.cinder.core.batch;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hashing;
import io.cinder.core.schema.DataType;
import java.util.Arrays;

/// A vector of strings, as indexes (codes) into a dictionary. The code of a NULL row may be out of range.
public final class StringVector extends ColumnVector {
    private final StringDictionary ownDictionary = new StringDictionary();
    private StringDictionary dictionary = ownDictionary;
    private int[] codes;

    public StringVector(DataType type, int capacity) {
        super(type, capacity);
        codes = new int[capacity];
    }

    public int[] getCodes() {
        return codes;
    }

    public StringDictionary getDictionary() {
        return dictionary;
    }

    /// Refers to another owner's dictionary until [#clear]. Nothing may be added to it through this vector.
    public void shareDictionary(StringDictionary sharedDictionary) {
        dictionary = sharedDictionary;
    }

    @Override
    public void clear() {
        super.clear();
        ownDictionary.clear();
        dictionary = ownDictionary;
    }

    @Override
    public int getStringLength(int rowIndex) {
        return isNull(rowIndex) ? 0 : dictionary.getLength(codes[rowIndex]);
    }

    @Override
    public long getValueDigest(int rowIndex) {
        int code = codes[rowIndex];
        return Hashing.xxh3_64()
                .hashBytesToLong(dictionary.getBytes(), dictionary.getOffsets()[code], dictionary.getLength(code));
    }

    @Override
    void resizeValues(int capacity) {
        codes = Arrays.copyOf(codes, capacity);
    }

    @Override
    void retainValues(int[] rowIndexes, int count) {
        for (int index = 0; index < count; index++) {
            codes[index] = codes[rowIndexes[index]];
        }
    }

    @Override
    void moveValues(int startRow, int targetRow, int count) {
        System.arraycopy(codes, startRow, codes, targetRow, count);
    }

    @Override
    Object decodeValue(int rowIndex) {
        return dictionary.getString(codes[rowIndex]);
    }

    @Override
    void encodeValue(int rowIndex, Object value) {
        byte[] bytes = ((String) value).getBytes(UTF_8);
        codes[rowIndex] = dictionary.addEntry(bytes, 0, bytes.length);
    }
}
