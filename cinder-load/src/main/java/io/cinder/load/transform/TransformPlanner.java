package io.cinder.load.transform;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.cinder.core.error.CinderException;
import io.cinder.core.error.ErrorCode;
import io.cinder.core.schema.Column;
import io.cinder.core.schema.DataType;
import io.cinder.core.schema.TableSchema;
import io.cinder.format.InputOptions;
import io.cinder.format.convert.UntypedFields;
import io.cinder.sql.expression.Coercions;
import io.cinder.sql.expression.Expression;
import io.cinder.sql.expression.ExpressionBinder;
import io.cinder.sql.expression.TypeRules;
import io.cinder.sql.planner.ExpressionParser;
import io.cinder.sql.statement.SqlText;
import io.cinder.sql.statement.SqlTokenizer;
import io.cinder.sql.statement.Token;
import io.cinder.sql.statement.TokenCursor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/// Resolves the names and types in a load's expressions. It runs the SQL planner, so it belongs on a worker.
final class TransformPlanner {

    private record AssignmentText(String optionName, Column target, String expression) {}

    private final InputOptions options;
    private final TableSchema schema;
    private final List<String> fieldNames;
    private final ExpressionBinder binder;
    private final List<AssignmentText> assignmentTexts = new ArrayList<>();
    private final Set<String> assignedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final Set<String> mentionedNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    private final List<Column> extraColumns;
    private int conversionCount;

    TransformPlanner(
            InputOptions options,
            TableSchema schema,
            List<String> fieldNames,
            List<Column> availableColumns,
            ExpressionBinder binder) {
        this.options = options;
        this.schema = schema;
        this.fieldNames = fieldNames;
        this.binder = binder;
        for (String text : options.assignments()) {
            TokenCursor tokens = new TokenCursor(text);
            String name = tokens.parseIdentifier();
            tokens.expect("=");
            addAssignment(name, tokens.takeRemainingText());
        }
        for (Column column : availableColumns) {
            if (schema.findColumn(column.name()).isPresent() && !assignedNames.contains(column.name())) {
                addAssignment(column.name(), SqlText.quoteIdentifier(column.name()));
                if (column.type().equals(DataType.STRING)) {
                    assignmentTexts.add(conversionCount++, assignmentTexts.removeLast());
                }
            }
        }
        String deleteCondition = options.changes().deleteCondition();
        if (deleteCondition != null) {
            assignedNames.add(ChangeLayout.CONDITION_COLUMN.name());
            assignmentTexts.add(new AssignmentText("delete", ChangeLayout.CONDITION_COLUMN, deleteCondition));
        }
        Stream.concat(
                        assignmentTexts.stream().map(AssignmentText::expression),
                        Stream.of(options.precedingFilter(), options.where()).filter(Objects::nonNull))
                .flatMap(text -> SqlTokenizer.tokenize(text).stream())
                .filter(Token::isIdentifier)
                .forEach(token -> mentionedNames.add(token.text()));
        extraColumns = availableColumns.stream()
                .filter(column -> mentionedNames.contains(column.name()))
                .toList();
    }

    /// The fields without a column are first planned as untyped, and again as DOUBLE if they feed only floating-point
    /// arithmetic. [ConversionPlanner] converts the others at each use.
    TransformPlan createPlan(FieldConverter converter) {
        if (assignmentTexts.isEmpty() && !options.hasExpressions()) {
            return TransformPlan.createIdentity(schema.columns());
        }
        List<Column> columns = new ArrayList<>(schema.columns().stream()
                .filter(column -> !assignedNames.contains(column.name()))
                .toList());
        int firstUntypedIndex = columns.size();
        findUntypedFieldNames().forEach(name -> columns.add(new Column(0, name, UntypedFields.TYPE, true)));
        TransformPlan textPlan = bindExpressions(List.copyOf(columns));
        for (int index = firstUntypedIndex; index < columns.size(); index++) {
            columns.set(index, new Column(0, columns.get(index).name(), inferFieldType(textPlan, index), true));
        }
        return ConversionPlanner.addConversions(
                columns.equals(textPlan.parsedColumns()) ? textPlan : bindExpressions(List.copyOf(columns)),
                binder,
                converter);
    }

    boolean mentionsCurrentTime() {
        return Stream.of(
                        "now",
                        "current_timestamp",
                        "localtimestamp",
                        "utc_timestamp",
                        "curdate",
                        "current_date",
                        "unix_timestamp")
                .anyMatch(mentionedNames::contains);
    }

    private void addAssignment(String name, String expression) {
        Column target = schema.findColumn(name)
                .orElseThrow(() -> new CinderException(
                        ErrorCode.INVALID_OPTION,
                        "Option columns assigns to '%s', which is not a column of the table".formatted(name)));
        if (!assignedNames.add(name)) {
            throw new CinderException(ErrorCode.INVALID_OPTION, "Option columns assigns to '%s' twice".formatted(name));
        }
        assignmentTexts.add(new AssignmentText("columns", target, expression));
    }

    /// Returns the fields that an expression reads, and that are not loaded into a column as they are.
    private List<String> findUntypedFieldNames() {
        return fieldNames.stream()
                .filter(name -> mentionedNames.contains(name)
                        && (assignedNames.contains(name)
                                || schema.findColumn(name).isEmpty()))
                .toList();
    }

    private TransformPlan bindExpressions(List<Column> parsedColumns) {
        Map<String, Expression.Reference> scope = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
        int columnCount = 0;
        for (Column column : Iterables.concat(parsedColumns, extraColumns)) {
            scope.put(column.name(), new Expression.Reference(columnCount++, column.type()));
        }
        List<TransformPlan.Assignment> assignments = new ArrayList<>();
        Map<Expression, Expression> textByValue = new HashMap<>();
        for (AssignmentText text : assignmentTexts.subList(0, conversionCount)) {
            Expression pathValue = bindExpression("columns", text.expression(), scope, PathText.NONE);
            assignments.add(new TransformPlan.Assignment(text.target(), pathValue));
            var value = new Expression.Reference(columnCount++, text.target().type());
            scope.put(text.target().name(), value);
            textByValue.put(value, pathValue);
        }
        var pathText = new PathText(textByValue);
        Expression precedingFilter = bindCondition("preceding_filter", options.precedingFilter(), scope, pathText);
        // If a name is both a field and a target, assignments see the field, and the filter sees the result.
        Map<String, Expression.Reference> results = new LinkedHashMap<>();
        for (AssignmentText text : assignmentTexts.subList(conversionCount, assignmentTexts.size())) {
            Expression value = bindExpression(text.optionName(), text.expression(), scope, pathText);
            assignments.add(new TransformPlan.Assignment(
                    text.target(),
                    TypeRules.isString(text.target().type())
                            ? pathText.resolveText(value)
                            : pathText.resolveExpression(value)));
            var result = new Expression.Reference(columnCount++, text.target().type());
            results.put(text.target().name(), result);
            scope.putIfAbsent(text.target().name(), result);
        }
        scope.putAll(results);
        return new TransformPlan(
                parsedColumns,
                extraColumns,
                precedingFilter == null ? null : pathText.resolveExpression(precedingFilter),
                assignments,
                conversionCount,
                bindCondition("where", options.where(), scope, PathText.NONE),
                schema.columns().stream()
                        .map(column -> requireNonNull(scope.get(column.name())).columnIndex())
                        .toList());
    }

    private @Nullable Expression bindCondition(
            String optionName, @Nullable String text, Map<String, Expression.Reference> scope, PathText pathText) {
        return text == null
                ? null
                : Coercions.castExpression(bindExpression(optionName, text, scope, pathText), DataType.BOOLEAN);
    }

    private Expression bindExpression(
            String optionName, String text, Map<String, Expression.Reference> scope, PathText pathText) {
        List<Column> columns = new ArrayList<>();
        scope.forEach((name, reference) -> columns.add(new Column(columns.size(), name, reference.type(), true)));
        List<Expression.Reference> references = List.copyOf(scope.values());
        Function<Expression.Reference, Expression> resolveReference =
                reference -> references.get(reference.columnIndex());
        try {
            return ExpressionParser.parseExpression(
                            text,
                            columns,
                            binder,
                            conversion -> pathText.markConversion(
                                    LoadFunctions.markExplicitTime(conversion), resolveReference))
                    .replaceReferences(resolveReference);
        } catch (CinderException failure) {
            throw new CinderException(
                    ErrorCode.INVALID_OPTION,
                    "Option %s has the invalid expression '%s': %s".formatted(optionName, text, failure.getMessage()),
                    failure);
        }
    }

    private static DataType inferFieldType(TransformPlan plan, int columnIndex) {
        Predicate<Expression> readsField =
                expression -> expression.streamColumnIndexes().anyMatch(index -> index == columnIndex);
        List<Expression> readers =
                plan.listExpressions().stream().filter(readsField).toList();
        var field = new Expression.Reference(columnIndex, UntypedFields.TYPE);
        List<DataType> usedTypes = readers.stream()
                .flatMap(expression -> streamUsedTypes(expression, field))
                .toList();
        if (readers.isEmpty()
                || plan.isDeleteFlag(plan.parsedColumns().get(columnIndex))
                || usedTypes.stream().anyMatch(type -> !TypeRules.isNumeric(type) || type.equals(DataType.BOOLEAN))) {
            return UntypedFields.TYPE;
        }
        long floatingPointTargetCount = plan.assignments().stream()
                .filter(assignment ->
                        TypeRules.isFloatingPoint(assignment.target().type())
                                && readsField.test(assignment.expression()))
                .count();
        return floatingPointTargetCount == readers.size() && usedTypes.stream().noneMatch(TypeRules::isExact)
                ? DataType.DOUBLE
                : UntypedFields.TYPE;
    }

    /// Returns the type in which each occurrence of `field` is read.
    private static Stream<DataType> streamUsedTypes(Expression expression, Expression field) {
        if (expression.equals(Coercions.castExpression(field, expression.type()))) {
            return Stream.of(expression.type());
        }
        return expression instanceof Expression.Call call
                ? call.arguments().stream().flatMap(argument -> streamUsedTypes(argument, field))
                : Stream.empty();
    }
}
