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
  {% set options = lazyjoin_job_options(is_merged) %}

  {% set select = sql.rstrip().rstrip(';') %}
  {% set existing = load_cached_relation(this) %}
  {% set is_replaced = lazyjoin_is_full_refresh() or (existing is not none and existing.is_view) %}
  {#- The others give the same table however often they run. -#}
  {% set adds_rows = strategy in ['append', 'merge', 'delete+insert'] %}
  {% set is_new = existing is none or is_replaced %}
  {% set attempt = {'is_resumed': adds_rows and existing is not none and adapter.resume_retry(this)} %}
  {#- Only by its rows can a new run know the write of a model that has no filter on its table. -#}
  {% set keeps_rows = adds_rows and not adapter.reads(select, this)
        and not (is_new and 'is_incremental' in model.raw_code) %}

  {% call lazyjoin_model(attempt) %}
    {% set query = lazyjoin_contracted(select) %}
    {% set is_changed = not is_new and strategy != 'refresh' %}
    {% if is_changed and ('validate' in options or 'max_unmatched' in options) %}
      {#- These checks would count the old rows too, since a subquery filters only after the join. -#}
      {% set query = adapter.with_values_for(this, query) %}
    {% endif %}
    {% set fit = lazyjoin_fit(query) if is_changed %}
    {% set query = fit.typed(query) if is_changed and keeps_rows else query %}
    {% set written = adapter.begin_attempt(this, query, keeps_rows, not is_new, options) if adds_rows else query %}
    {% set checked = {'validate': none, 'max_unmatched': none} if keeps_rows else {} %}
    {% if written is none %}
      {% do attempt.update(is_resumed=true) %}
    {% elif strategy == 'refresh' %}
      {% do lazyjoin_write(this, written, refresh=not should_full_refresh(), replace=true) %}
    {% elif is_new %}
      {% do adapter.name_next_job() %}
      {#- If another run has made the table meanwhile, its rows must not be lost. -#}
      {% do lazyjoin_write(this, written, replace=is_replaced, **checked) %}
    {% else %}
      {% set source = adapter.rows_to_merge(this, fit, written) if is_merged %}
      {% call(target) lazyjoin_change(fit, written) %}
        {% if strategy == 'insert_overwrite' %}
          {% do lazyjoin_write(target, fit.new_rows(written), replace_partitions=true) %}
        {% elif not is_merged %}
          {% do lazyjoin_write(target, fit.new_rows(written), append=true, **checked) %}
        {% else %}
          {% set predicates = config.get('predicates') or config.get('incremental_predicates') or [] %}
          {% do lazyjoin_merge({
            'merge': get_merge_sql,
            'delete+insert': get_delete_insert_merge_sql,
            'microbatch': lazyjoin_microbatch_sql,
          }[strategy](target.render(), source, key, fit.columns, predicates)) %}
        {% endif %}
      {% endcall %}
    {% endif %}
    {% do write(query) if keeps_rows %}
  {% endcall %}
  {% do adapter.finish_attempt(this, model.unique_id) %}
  {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}


{#- A refresh gives the table the rows of the whole query, so a filter for new rows would delete the old ones. -#}
{% macro is_incremental() %}
  {% set is_refreshed = execute and model.config.get('incremental_strategy') == 'refresh' %}
  {{ return(execute and not is_refreshed and model.config.materialized == 'incremental'
            and load_cached_relation(this) is not none and load_cached_relation(this).is_table
            and not lazyjoin_is_full_refresh()) }}
{% endmacro %}


{% macro lazyjoin_is_full_refresh() %}
  {{ return(should_full_refresh() and not adapter.continues_batches(model.unique_id)) }}
{% endmacro %}


{% macro lazyjoin_fit(select) %}
  {% set on_change = incremental_validate_on_schema_change(config.get('on_schema_change'), default='ignore') %}
  {% set fit = adapter.fit(this, select, on_change) %}
  {% if on_change == 'fail' and fit.differences %}
    {% do exceptions.raise_compiler_error("The source and target schemas on this incremental model are out of sync: "
          ~ fit.differences | join('; ') ~ ". Set on_schema_change, or run with --full-refresh") %}
  {% elif on_change == 'ignore' and fit.missing %}
    {% do exceptions.raise_compiler_error("The query lacks the table's column " ~ fit.missing[0].quoted ~ ". Set on_schema_change, or run with --full-refresh") %}
  {% endif %}
  {{ return(fit) }}
{% endmacro %}


{#- Its body changes the relation that it is given, which is a copy if the table needs other columns. -#}
{% macro lazyjoin_change(fit, select) %}
  {% do adapter.change_with_columns(this, fit, select, caller) %}
{% endmacro %}


{% macro lazyjoin_merge(merge) %}
  {% do write(merge) %}
  {% do store_result('main', adapter.change_table(merge, lazyjoin_job_options())) %}
{% endmacro %}


{#- Two statements would show readers a table that lacks rows. So each key comes once more, as an order to delete. -#}
{% macro lazyjoin__get_delete_insert_merge_sql(target, source, unique_key, dest_columns, incremental_predicates) %}
  {% set keys = modules.re.findall('(?:"[^"]*"|[^,])+', unique_key) | map('trim') | list if unique_key is string else unique_key %}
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
  {% set is_text = dest_columns | selectattr('dtype', 'eq', 'TEXT') | map(attribute='name') | map('lower') | select('eq', config.get('event_time') | lower) | list %}
  {% set time = 'cast(DBT_INTERNAL_DEST.' ~ config.get('event_time') ~ ' as timestamptz)' if is_text else 'DBT_INTERNAL_DEST.' ~ config.get('event_time') %}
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
