{#- dbt makes each row of a fixture a branch of a UNION, which would be a stage of its own. -#}

{% macro get_fixture_sql(rows, column_name_to_data_types) %}
  {% set relation = adapter.original_source(model) or (defer_relation if defer_relation and not load_relation(this) else this) %}
  {% set types, quoted = dict(column_name_to_data_types or {}), {} %}
  {% for column in adapter.get_columns_in_relation(relation) if not column_name_to_data_types %}
    {% do types.update({column.name | lower: column.data_type}) %}
    {% do quoted.update({column.name | lower: column.quoted}) %}
  {% endfor %}
  {% if not types %}
    {% do exceptions.raise_compiler_error("The unit test's input " ~ this ~ " does not exist, so its columns are not known") %}
  {% endif %}
  {{ lazyjoin_values(rows, types | list, types, quoted) }}
{% endmacro %}


{% macro get_expected_sql(rows, column_name_to_data_types, column_name_to_quoted) %}
  {% if rows %}
    {{ lazyjoin_values(rows, rows[0] | map('lower') | list, column_name_to_data_types, column_name_to_quoted) }}
  {% else %}
    select * from dbt_internal_unit_test_actual where false
  {% endif %}
{% endmacro %}


{% macro lazyjoin_values(rows, names, types, quoted) %}
  select * from (values
  {%- for row in rows or [{}] %}
    {%- set given = format_row(row, types) %}
    ({% for name in names %}{{ given.get(name) or safe_cast('null', types[name]) }}{{ ', ' if not loop.last }}{% endfor %}){{ ',' if not loop.last }}
  {%- endfor %}
  ) as fixture({% for name in names %}{{ quoted.get(name) or adapter.quote(name) }}{{ ', ' if not loop.last }}{% endfor %})
  {{ 'where false' if not rows }}
{% endmacro %}
