package io.cinder.tests.compatibility;

import com.google.common.reflect.ClassPath;
import io.cinder.coordinator.machine.RecordType;
import io.cinder.coordinator.machine.RecordTypes;
import io.cinder.core.codec.RecordCodec;
import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.ConstantInstruction;
import java.lang.classfile.instruction.FieldInstruction;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.invoke.MethodType;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/// Reads the replicated state in a coordinator's checkpoint, in a form that is equal for all releases.
final class CheckpointReader {
    private final Map<RecordType, RecordCodec<?>> codecs = new EnumMap<>(RecordType.class);

    CheckpointReader() throws IOException {
        for (ClassPath.ClassInfo info :
                ClassPath.from(getClass().getClassLoader()).getAllClasses()) {
            if (info.getName().startsWith("io.cinder.coordinator.")) {
                ClassFile.of().parse(info.asByteSource().read()).methods().forEach(this::addCodecs);
            }
        }
    }

    /// Returns the records by their type and key. Each is encoded again, and so gets the components that its writer
    /// lacked.
    Map<String, String> readRecords(Path checkpointDirectory) throws RocksDBException {
        String path = checkpointDirectory.toString();
        Map<String, String> records = new TreeMap<>();
        List<ColumnFamilyHandle> families = new ArrayList<>();
        try (var options = new Options();
                RocksDB database = RocksDB.openReadOnly(
                        path,
                        RocksDB.listColumnFamilies(options, path).stream()
                                .map(ColumnFamilyDescriptor::new)
                                .toList(),
                        families)) {
            for (ColumnFamilyHandle family : families) {
                try (family;
                        RocksIterator iterator = database.newIterator(family)) {
                    for (iterator.seekToFirst(); iterator.isValid(); iterator.next()) {
                        RecordType type = RecordTypes.getByPrefix(iterator.key()[0]);
                        records.put(
                                type + " " + HexFormat.of().formatHex(iterator.key()),
                                encodeAgain(Objects.requireNonNull(codecs.get(type), type.name()), iterator.value()));
                    }
                    iterator.status();
                }
            }
        }
        return records;
    }

    private static <T> String encodeAgain(RecordCodec<T> codec, byte[] bytes) {
        return HexFormat.of().formatHex(codec.encode(codec.decode(bytes)));
    }

    /// Finds the calls of the form `openMap(RecordType.NAME, Type.class)`.
    private void addCodecs(MethodModel method) {
        List<CodeElement> code = method.code().map(CodeModel::elementList).orElse(List.of());
        for (int index = 2; index < code.size(); index++) {
            if (code.get(index) instanceof InvokeInstruction call
                    && call.name().equalsString("openMap")
                    && code.get(index - 1) instanceof ConstantInstruction constant
                    && constant.constantValue() instanceof ClassDesc literal
                    && code.get(index - 2) instanceof FieldInstruction field) {
                Class<?> valueType = MethodType.fromMethodDescriptorString("()" + literal.descriptorString(), null)
                        .returnType();
                codecs.put(RecordType.valueOf(field.name().stringValue()), RecordCodec.of(valueType));
            }
        }
    }
}
