package io.cinder.sql.expression;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TypeKind;
import io.cinder.sql.expression.Expression.Call;
import io.cinder.sql.expression.Expression.Constant;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/// The SQL functions of nested values. Their types depend on their arguments, so each has a *form* that binds it.
///
/// A form calls the kernels of [NestedKernels] and functions of the library whose names start with `$`. These take
/// an element as its *item*: its canonical text, of type JSON, which is `null` for NULL.
public final class NestedForms {
    /// `$field(struct, name)` and `$subscript(value, index)` are what the parser makes of `.` and `[]`.
    public static final String FIELD = "$field";

    public static final String SUBSCRIPT = "$subscript";

    private static final String TO_ITEM = "$to_item";
    private static final ImmutableMap<String, Form> FORMS = createForms();

    /// One call of a form.
    ///
    /// @param isStored whether the result is stored, so that a value must not silently become NULL
    record FormCall(String function, List<Expression> arguments, ExpressionBinder binder, boolean isStored) {
        Expression get(int index) {
            return arguments.get(index);
        }

        /// Returns an argument that must have a type of `kind`, or be the NULL literal.
        Expression getNested(int index, TypeKind kind) {
            Expression argument = get(index);
            DataType type = argument.type();
            if (type.equals(TypeRules.NULL_TYPE) && kind != TypeKind.STRUCT) {
                return new Constant(null, kind == TypeKind.MAP ? DataType.ofMap(type, type) : DataType.ofArray(type));
            }
            if (type.kind() != kind) {
                throw createError("argument %d must be of type %s, but has type=%s".formatted(index + 1, kind, type));
            }
            return argument;
        }

        CinderException createError(String problem) {
            return new CinderException(
                    ErrorCode.INVALID_QUERY, "Invalid call of '%s': %s".formatted(function, problem));
        }
    }

    @FunctionalInterface
    interface Registry {
        /// @param names synonyms, separated by spaces
        void addForm(String names, int minArgumentCount, int maxArgumentCount, Function<FormCall, Expression> bindCall);
    }

    private record Form(int minArgumentCount, int maxArgumentCount, Function<FormCall, Expression> bindCall) {}

    private NestedForms() {}

    static Set<String> listNames() {
        return FORMS.keySet();
    }

    /// Returns nothing for the name of another function.
    static Optional<Expression> bindForm(String function, List<Expression> arguments, ExpressionBinder binder) {
        return Optional.ofNullable(FORMS.get(function)).map(form -> {
            ExpressionBinder.checkArgumentCount(function, arguments, form.minArgumentCount(), form.maxArgumentCount());
            List<Expression> resolved = arguments.stream()
                    .map(argument -> HexLiterals.resolveLiteral(argument, DataType.STRING))
                    .toList();
            return form.bindCall()
                    .apply(new FormCall(function, resolved, binder, binder.mode() != ExpressionBinder.Mode.QUERY));
        });
    }

    static void registerFunctions(FunctionLibrary.Registry registry) {
        registry.addInternalFunction(TO_ITEM, () -> row -> NestedItems.encodeScalar(row.values()[0]));
        NestedCasts.registerFunctions(registry);
        JsonFunctions.registerFunctions(registry);
        ArrayFunctions.registerFunctions(registry);
        MapFunctions.registerFunctions(registry);
    }

    static Expression createCall(String function, DataType type, Expression... arguments) {
        return createCall(function, type, List.of(arguments));
    }

    static Expression createCall(String function, DataType type, List<Expression> arguments) {
        return ConstantFolder.foldCall(new Call(function, arguments, type));
    }

    /// Returns `value` as JSON, or NULL if it is NULL. A string becomes a JSON string.
    static Expression convertToJson(Expression value) {
        return value.type().isNested()
                ? Coercions.castExpression(value, DataType.JSON)
                : createCall(TO_ITEM, DataType.JSON, value);
    }

    public static Expression convertToItem(Expression value) {
        return createCall("coalesce", DataType.JSON, convertToJson(value), new Constant("null", DataType.JSON));
    }

    /// Returns the type of elements that have the values of `expressions`. Only JSON keeps an unbounded decimal as a
    /// number with all its digits.
    public static DataType findElementType(List<Expression> expressions) {
        DataType type = Coercions.findCommonType(expressions);
        if (TypeRules.isUnbounded(type)) {
            return DataType.JSON;
        }
        return TypeRules.isString(type) && !type.equals(TypeRules.NULL_TYPE) ? DataType.STRING : type;
    }

    private static Expression bindSubscript(FormCall call) {
        Expression value = call.get(0);
        return switch (value.type().kind()) {
            case ARRAY -> ArrayFunctions.bindElement(call);
            case MAP -> MapFunctions.bindLookup(call);
            case STRUCT -> MapFunctions.bindField(call);
            case JSON -> JsonFunctions.bindSubscript(call);
            default -> {
                if (!value.type().equals(TypeRules.NULL_TYPE)) {
                    throw new CinderException(
                            ErrorCode.INVALID_QUERY,
                            "A subscript needs an ARRAY, MAP, STRUCT or JSON value, but has type=" + value.type());
                }
                yield value;
            }
        };
    }

    private static Expression bindField(FormCall call) {
        DataType type = call.get(0).type();
        if (type.kind() != TypeKind.STRUCT && type.kind() != TypeKind.JSON) {
            throw new CinderException(
                    ErrorCode.INVALID_QUERY,
                    "Cannot read field %s of a value of type=%s: a name before a dot must be a table, a STRUCT or JSON"
                            .formatted(call.get(1), type));
        }
        return bindSubscript(call);
    }

    private static Expression bindSize(FormCall call) {
        Expression value = call.getNested(0, call.get(0).type().kind() == TypeKind.MAP ? TypeKind.MAP : TypeKind.ARRAY);
        return createCall(NestedKernels.COUNT_ITEMS, DataType.INT, value);
    }

    private static ImmutableMap<String, Form> createForms() {
        ImmutableMap.Builder<String, Form> forms = ImmutableMap.builder();
        Registry registry = (names, min, max, bindCall) ->
                Splitter.on(' ').split(names).forEach(name -> forms.put(name, new Form(min, max, bindCall)));
        registry.addForm(SUBSCRIPT + " element_at", 2, 2, NestedForms::bindSubscript);
        registry.addForm(FIELD, 2, 2, NestedForms::bindField);
        registry.addForm("cardinality size array_length array_size map_size", 1, 1, NestedForms::bindSize);
        JsonFunctions.registerForms(registry);
        ArrayFunctions.registerForms(registry);
        MapFunctions.registerForms(registry);
        return forms.buildOrThrow();
    }
}
