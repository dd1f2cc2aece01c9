package io.cinder.simulation.defect;

import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassModel;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.CodeModel;
import java.lang.classfile.MethodModel;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.classfile.instruction.ReturnInstruction;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;

/// Replaces some instructions of a class. It fails if none matches, so a renamed method cannot disable a defect.
record ClassPatch(
        String methodName,
        Predicate<MethodModel> methodFilter,
        Predicate<CodeElement> instructionFilter,
        BiConsumer<CodeBuilder, CodeElement> replacement) {

    /// Makes a method discard its `int` or reference result, and return the one that `resultLoader` pushes.
    static ClassPatch replaceResult(String methodName, Consumer<CodeBuilder> resultLoader) {
        return new ClassPatch(
                methodName,
                method -> method.methodName().equalsString(methodName),
                ReturnInstruction.class::isInstance,
                (code, returnInstruction) -> {
                    resultLoader.accept(code.pop());
                    code.with(returnInstruction);
                });
    }

    /// Replaces each call that the class makes to a method with this name.
    static ClassPatch replaceCalls(String methodName, BiConsumer<CodeBuilder, InvokeInstruction> replacement) {
        return new ClassPatch(
                methodName,
                _ -> true,
                element ->
                        element instanceof InvokeInstruction call && call.name().equalsString(methodName),
                (code, call) -> replacement.accept(code, (InvokeInstruction) call));
    }

    byte[] applyTo(byte[] classFile) {
        ClassModel model = ClassFile.of().parse(classFile);
        boolean matches = model.methods().stream()
                .filter(methodFilter)
                .flatMap(method -> method.code().stream())
                .flatMap(CodeModel::elementStream)
                .anyMatch(instructionFilter);
        if (!matches) {
            throw new LinkageError("Nothing in class=%s matches methodName=%s"
                    .formatted(model.thisClass().asInternalName(), methodName));
        }
        return ClassFile.of()
                .transformClass(model, ClassTransform.transformingMethodBodies(methodFilter, (code, element) -> {
                    if (instructionFilter.test(element)) {
                        replacement.accept(code, element);
                    } else {
                        code.with(element);
                    }
                }));
    }
}
