{#- dbt's cross-database functions, where its defaults are not lazyjoin's SQL. -#}

{% macro lazyjoin__current_timestamp() -%}
  now()
{%- endmacro %}

{% macro lazyjoin__snapshot_get_time() -%}
  cast(now() as timestamp)
{%- endmacro %}

{% macro lazyjoin__snapshot_string_as_time(timestamp) -%}
  cast('{{ escape_single_quotes(timestamp) }}' as timestamp)
{%- endmacro %}

{% macro lazyjoin__type_float() -%}
  double
{%- endmacro %}

{% macro lazyjoin__date(year, month, day) -%}
  date '{{ modules.datetime.date(year, month, day) }}'
{%- endmacro %}

{% macro lazyjoin__dateadd(datepart, interval, from_date_or_timestamp) -%}
  {%- set start = from_date_or_timestamp | string | trim -%}
  {%- set is_text = start.startswith("'") and start.endswith("'") -%}
  {%- set seconds = {'second': 1, 'minute': 60, 'hour': 3600}.get(datepart | lower) -%}
  ({{ 'cast(' ~ start ~ ' as timestamp)' if is_text else '(' ~ start ~ ')' }}
  {%- if seconds %}
    + to_microseconds(cast(cast({{ interval }} as double) * {{ seconds * 1000000 }} as bigint)))
  {%- else %}
    + ({{ interval }}) * interval '{{ '3 month' if datepart | lower == 'quarter' else '1 ' ~ datepart }}')
  {%- endif -%}
{%- endmacro %}

{% macro lazyjoin__datediff(first_date, second_date, datepart) -%}
  {%- set first, second = 'cast(' ~ first_date ~ ' as timestamp)', 'cast(' ~ second_date ~ ' as timestamp)' -%}
  {%- if datepart | lower == 'week' -%}
    {#- dbt counts the Sundays between them. -#}
    (date_diff('day', date_trunc('week', {{ first }} + interval 1 day), date_trunc('week', {{ second }} + interval 1 day)) // 7)
  {%- else -%}
    date_diff('{{ datepart }}', {{ first }}, {{ second }})
  {%- endif -%}
{%- endmacro %}

{% macro lazyjoin__safe_cast(field, type) -%}
  {#- A unit test asks for a null in each column that it leaves out, and SQL has no name for these types. -#}
  {%- set is_nameless = field == 'null' and modules.re.match('Null|\\w*List|Struct|Map|Duration', type) -%}
  {{ 'null' if is_nameless else 'try_cast(' ~ field ~ ' as ' ~ type ~ ')' }}
{%- endmacro %}

{#- dbt's own adds a LIMIT, which is refused after an ORDER BY. -#}
{% macro lazyjoin__get_empty_subquery_sql(select_sql, select_sql_header=none) -%}
  select * from (
    {{ select_sql }}
  ) as __dbt_sbq where false
{%- endmacro %}

{% macro lazyjoin__equals(expr1, expr2) -%}
  ({{ expr1 }} {{ 'is not distinct from' if adapter.behavior.enable_truthy_nulls_equals_macro.no_warn else '=' }} {{ expr2 }})
{%- endmacro %}

{% macro lazyjoin__listagg(measure, delimiter_text, order_by_clause, limit_num) -%}
  {%- if limit_num -%}
    {%- do exceptions.raise_compiler_error("lazyjoin's listagg takes no limit") -%}
  {%- endif -%}
  string_agg({{ measure }}, {{ delimiter_text }} {{ order_by_clause or '' }})
{%- endmacro %}
