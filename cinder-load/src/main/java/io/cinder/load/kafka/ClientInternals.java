package io.cinder.load.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.Field;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.HostResolver;
import org.apache.kafka.clients.KafkaClient;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.KafkaAdminClient;
import org.jspecify.annotations.Nullable;

/// Reflection on the Kafka clients, which have no setting for the size of a response or of a decompressed record.
///
/// A client version with other private members fails every connection, and so every test with a broker.
final class ClientInternals {
    private ClientInternals() {}

    /// Passes the network client to `onCreated` before it opens a connection.
    static Admin createAdmin(Map<String, Object> settings, Consumer<KafkaClient> onCreated) {
        // The client's thread starts in its constructor, but resolves an address before each connection.
        var initialized = new CountDownLatch(1);
        HostResolver resolver = host -> {
            Uninterruptibles.awaitUninterruptibly(initialized);
            return new DefaultHostResolver().resolve(host);
        };
        try {
            Method factory = KafkaAdminClient.class.getDeclaredMethod(
                    "createInternal",
                    AdminClientConfig.class,
                    Class.forName(KafkaAdminClient.class.getName() + "$TimeoutProcessorFactory"),
                    HostResolver.class);
            factory.setAccessible(true);
            var admin = (Admin) factory.invoke(null, new AdminClientConfig(settings), null, resolver);
            onCreated.accept((KafkaClient) readField(admin, "client"));
            initialized.countDown();
            return admin;
        } catch (InvocationTargetException failure) {
            Throwables.throwIfUnchecked(requireNonNull(failure.getCause()));
            throw new IllegalStateException(failure);
        } catch (ReflectiveOperationException failure) {
            throw new LinkageError("Unsupported version of KafkaAdminClient", failure);
        }
    }

    static Object readField(Object owner, String name) {
        try {
            return getField(owner, name).get(owner);
        } catch (ReflectiveOperationException failure) {
            throw createAccessError(owner, name, failure);
        }
    }

    static <T> void replaceField(Object owner, String name, Class<T> type, UnaryOperator<T> replacement) {
        writeField(owner, name, replacement.apply(type.cast(readField(owner, name))));
    }

    static void writeField(Object owner, String name, @Nullable Object value) {
        try {
            getField(owner, name).set(owner, value);
        } catch (ReflectiveOperationException failure) {
            throw createAccessError(owner, name, failure);
        }
    }

    static void invokeDeclaredMethod(Object owner, String name) {
        try {
            Method method = owner.getClass().getDeclaredMethod(name);
            method.setAccessible(true);
            method.invoke(owner);
        } catch (ReflectiveOperationException failure) {
            throw createAccessError(owner, name, failure);
        }
    }

    /// Returns a proxy that passes the calls named `methodName` to `handler`, and the others to `target`.
    static <T> T interceptMethod(Class<T> type, T target, String methodName, InvocationHandler handler) {
        return Reflection.newProxy(
                type,
                (proxy, method, arguments) -> method.getName().equals(methodName)
                        ? handler.invoke(proxy, method, arguments)
                        : invokeMethod(target, method, arguments));
    }

    static @Nullable Object invokeMethod(Object target, Method method, Object @Nullable [] arguments) throws Throwable {
        try {
            return method.invoke(target, arguments);
        } catch (InvocationTargetException failure) {
            throw requireNonNull(failure.getCause());
        }
    }

    private static Field getField(Object owner, String name) throws NoSuchFieldException {
        for (Class<?> type = owner.getClass(); type != null; type = type.getSuperclass()) {
            try {
                Field field = type.getDeclaredField(name);
                field.setAccessible(true);
                return field;
            } catch (NoSuchFieldException _) {
                // A superclass may declare it.
            }
        }
        throw new NoSuchFieldException(name);
    }

    private static LinkageError createAccessError(Object owner, String name, Exception cause) {
        return new LinkageError("Cannot access member=%s of %s".formatted(name, owner.getClass()), cause);
    }
}
