package io.cinder.sql.planner;

import io.cinder.sql.planner.BoundQuery.Field;
import io.cinder.sql.planner.FromBinder.Source;
import io.cinder.sql.planner.UnnestParser.Numbering;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlLiteral;
import org.apache.calcite.sql.SqlNode;

/// Binds what an [UnnestParser] returns.
///
/// @param scope has the tables to the left of the function
record UnnestBinder(PlanContext context, Scope scope) {
    static boolean isUnnest(SqlNode table) {
        return table instanceof SqlCall alias
                && alias.getKind() == SqlKind.AS
                && alias.operand(0) instanceof SqlCall call
                && ScalarBinder.getFunctionName(call).equals(SyntaxNodes.UNNEST);
    }

    /// Returns the names of the function's columns, with a relation that also has those of `input`.
    Source bindUnnest(SqlCall alias, Relation input, boolean keepsEmpty) {
        List<SqlNode> operands = alias.<SqlCall>operand(0).getOperandList();
        Numbering numbering = ((SqlLiteral) operands.getFirst()).getValueAs(Numbering.class);
        var rows = new SubqueryPlanner(context, input);
        SequencedMap<Integer, Scalar> arrays = new LinkedHashMap<>();
        for (Scalar array : new ScalarBinder(context, scope).bindExpressions(operands.subList(1, operands.size()))) {
            arrays.put(context.createId(), rows.replaceSubqueries(array));
        }
        List<Integer> columnIds = new ArrayList<>(arrays.keySet());
        Integer ordinalId = numbering == Numbering.NONE ? null : context.createId();
        Relation relation = new Relation.Unnest(rows.getRelation(), arrays, ordinalId, keepsEmpty);
        if (ordinalId != null && numbering == Numbering.POSITION) {
            columnIds.addFirst(context.createId());
            relation = relation.addColumns(Map.of(
                    columnIds.getFirst(),
                    Scalar.createCall("-", new Scalar.ColumnReference(ordinalId), Scalar.Literal.of(1))));
        } else if (ordinalId != null) {
            columnIds.add(ordinalId);
        }
        List<String> names = QueryBinder.listNames(alias.getOperandList().subList(1, alias.operandCount()));
        List<Field> fields = new ArrayList<>(new BoundQuery(
                        relation,
                        columnIds.stream().map(id -> new Field("", id, false)).toList(),
                        List.of())
                .renameFields(names.subList(1, names.size()))
                .fields());
        // Without a column list, the alias also names the element, so that `line.sku` reads a field.
        if (arrays.size() == 1
                && fields.getFirst().name().equals(UnnestParser.DEFAULT_NAME)
                && !names.getFirst().equalsIgnoreCase(UnnestParser.DEFAULT_NAME)) {
            fields.add(new Field(names.getFirst(), columnIds.getFirst(), /* isHidden= */ true));
        }
        return Source.of(new BoundQuery(context.checkSize(relation), fields, List.of()), names.subList(0, 1));
    }
}
