{#- Each strategy changes the table in one commit, straight from the model's query. -#}

{% materialization incremental, adapter='lazyjoin' %}
  {% set key = config.get('unique_key') %}
  {% set strategy = config.get('incremental_strategy') or ('merge' if key else 'append') %}
  {% set strategies = ['append', 'merge', 'delete+insert', 'insert_overwrite', 'microbatch', 'refresh'] %}
  {% if strategy not in strategies %}
    {% do exceptions.raise_compiler_error("The incremental strategy '" ~ strategy ~ "' is not one of " ~ strategies | join(', ')) %}
  {% elif strategy == 'insert_overwrite' and not config.get('partition_by') %}
    {% do exceptions.raise_compiler_error("The strategy insert_overwrite needs partition_by") %}
  {% endif %}
  {% set is_merged = strategy == 'microbatch' or (key and strategy in ['merge', 'delete+insert']) %}
  {% for option in config.get('job_options') or {} if is_merged and option in ['min_rows', 'validate', 'max_unmatched'] %}
    {% do exceptions.raise_compiler_error("The strategy " ~ strategy ~ " takes no " ~ option ~ ", since a MERGE has no checks") %}
  {% endfor %}

  {% call lazyjoin_model() %}
    {% set select = lazyjoin_contracted(sql.rstrip().rstrip(';')) %}
    {% if strategy == 'refresh' %}
      {% do lazyjoin_write(select, refresh=not should_full_refresh(), replace=true) %}
    {% elif load_cached_relation(this) is none or should_full_refresh() %}
      {#- If another run has made the table meanwhile, its rows must not be lost. -#}
      {% do lazyjoin_write(select, replace=should_full_refresh()) %}
    {% else %}
      {% set columns, fitted = lazyjoin_fit(select) %}
      {% if strategy == 'insert_overwrite' %}
        {% do lazyjoin_write(fitted, replace_partitions=true) %}
      {% elif not is_merged %}
        {% do lazyjoin_write(fitted, append=true) %}
      {% else %}
        {% set predicates = config.get('predicates') or config.get('incremental_predicates') or [] %}
        {% set source = '(' ~ fitted ~ ')' %}
        {% set merge = {
          'merge': get_merge_sql,
          'delete+insert': get_delete_insert_merge_sql,
          'microbatch': lazyjoin_microbatch_sql,
        }[strategy](this.render(), source, key, columns, predicates) %}
        {% do write(merge) %}
        {% do store_result('main', adapter.change_table(merge, config.get('job_options') or {})) %}
      {% endif %}
    {% endif %}
  {% endcall %}
  {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}


{#- A refresh gives the table the rows of the whole query, so a filter for new rows would delete the old ones. -#}
{% macro is_incremental() %}
  {% set is_refreshed = execute and model.config.get('incremental_strategy') == 'refresh' %}
  {{ return(execute and not is_refreshed and model.config.materialized == 'incremental'
            and load_cached_relation(this) is not none and not should_full_refresh()) }}
{% endmacro %}


{#- Applies on_schema_change. Returns the columns that the model sets, and its query with the table's own columns and types. -#}
{% macro lazyjoin_fit(select) %}
  {% set on_change = incremental_validate_on_schema_change(config.get('on_schema_change'), default='ignore') %}
  {% set given = {} %}
  {% for column in adapter.get_column_schema_from_query(select) %}
    {% do given.update({column.name | lower: column}) %}
  {% endfor %}
  {% set news = this.incorporate(query=select) %}
  {% set added = diff_columns(given.values() | list, adapter.get_columns_in_relation(this)) if on_change in ['append_new_columns', 'sync_all_columns'] %}
  {% if added %}
    {#- Nothing can be cast to a list or a struct, so new columns take their types from the query. -#}
    {% set names = added | map(attribute='quoted') | join(', ') %}
    {% do adapter.rewrite_table(this, 'from ' ~ this.render() ~ ' union all by name select ' ~ names ~ ' from ' ~ news ~ ' where false') %}
  {% endif %}
  {% do process_schema_changes(on_change, news, this) %}

  {% set columns, items = [], [] %}
  {% for column in adapter.get_columns_in_relation(this) if column.name | lower in given or on_change == 'ignore' %}
    {% set own = given.get(column.name | lower) %}
    {% set is_alike = own and own.data_type == column.data_type %}
    {% do columns.append(column) %}
    {% do items.append((column.quoted if is_alike else 'cast(' ~ column.quoted ~ ' as ' ~ column.data_type ~ ')') ~ ' as ' ~ column.quoted) %}
  {% endfor %}
  {{ return((columns, 'select ' ~ items | join(', ') ~ ' from (\n' ~ select ~ '\n)')) }}
{% endmacro %}


{#- Two statements would show readers a table that lacks rows. So each key comes once more, as an order to delete. -#}
{% macro lazyjoin__get_delete_insert_merge_sql(target, source, unique_key, dest_columns, incremental_predicates) %}
  {% set keys = [unique_key] if unique_key is string else unique_key %}
  {% set names = dest_columns | map(attribute='quoted') | list %}
  merge into {{ target }} as DBT_INTERNAL_DEST
  using (
    with dbt_rows as {{ source }}
    {#- Under other names, they leave the table's own to the predicates. #}
    select {% for name in names %}{{ name }} as dbt_new_{{ loop.index }}, {% endfor %}false as dbt_deletes from dbt_rows
    union all by name
    select distinct {% for key in keys %}{{ key }} as dbt_key_{{ loop.index }}, {% endfor %}true as dbt_deletes from dbt_rows
  ) as DBT_INTERNAL_SOURCE
  on {% for key in keys %}DBT_INTERNAL_DEST.{{ key }} = dbt_key_{{ loop.index }}{{ ' and ' if not loop.last }}{% endfor %}
  when matched {% for predicate in incremental_predicates or [] %} and ({{ predicate }}){% endfor %} then delete
  when not matched and not dbt_deletes then insert ({{ names | join(', ') }})
    values (dbt_new_{{ range(1, names | length + 1) | join(', dbt_new_') }})
{% endmacro %}


{#- Replaces the rows of the batch's time, even by none. -#}
{% macro lazyjoin_microbatch_sql(target, source, unique_key, dest_columns, predicates) %}
  {% set time = 'DBT_INTERNAL_DEST.' ~ config.get('event_time') %}
  {% set names = dest_columns | map(attribute='quoted') | list %}
  merge into {{ target }} as DBT_INTERNAL_DEST
  using {{ source }} as DBT_INTERNAL_SOURCE on false
  when not matched by source
    and {{ time }} >= timestamptz '{{ model.batch.event_time_start }}'
    and {{ time }} < timestamptz '{{ model.batch.event_time_end }}'
    {% for predicate in predicates %} and ({{ predicate }}){% endfor %} then delete
  when not matched then insert ({{ names | join(', ') }})
    values (DBT_INTERNAL_SOURCE.{{ names | join(', DBT_INTERNAL_SOURCE.') }})
{% endmacro %}
