{#- Compares and merges in one statement, so the rows that it changes are those that it has read. -#}

{% materialization snapshot, adapter='lazyjoin' %}
  {% set existing = load_cached_relation(this) %}
  {% if existing is not none and not existing.is_table %}
    {% do exceptions.relation_wrong_type(existing, 'table') %}
  {% endif %}
  {% do lazyjoin_job_options(is_merged=true) %}

  {% call lazyjoin_model() %}
    {% set strategy = strategy_dispatch(config.get('strategy'))(model, 'snapshotted_data', 'source_data', model['config'], existing is not none) %}
    {% if existing is none %}
      {% set first = build_snapshot_table(strategy, sql) %}
      {% do check_time_data_types(first) %}
      {% do lazyjoin_write(this, first) %}
    {% else %}
      {% set names = config.get('snapshot_table_column_names') or get_snapshot_table_column_names() %}
      {% do adapter.assert_valid_snapshot_target_given_strategy(this, names, strategy) %}
      {% set changes = snapshot_staging_table(strategy, adapter.fit(this, sql, 'ignore').respelled(sql), this) %}
      {% do check_time_data_types(changes) %}
      {% set own = 'select * exclude (' ~ lazyjoin_staging_columns(strategy) | join(', ') ~ ') from (\n' ~ changes ~ '\n)' %}
      {% set fit = adapter.fit(this, own, 'append_new_columns') %}
      {% call(target) lazyjoin_change(fit, own) %}
        {% do lazyjoin_merge(snapshot_merge_sql(target, '(\n' ~ changes ~ '\n)', fit.columns | map(attribute='quoted') | list)) %}
      {% endcall %}
    {% endif %}
  {% endcall %}
  {% do adapter.finish_attempt(this, model.unique_id) %}
  {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}


{% macro lazyjoin_staging_columns(strategy) %}
  {% set names = ['dbt_change_type'] %}
  {% for key in strategy.unique_key if strategy.unique_key | is_list %}
    {% do names.append('dbt_unique_key_' ~ loop.index) %}
  {% else %}
    {% do names.append('dbt_unique_key') %}
  {% endfor %}
  {{ return(names) }}
{% endmacro %}


{% macro lazyjoin__snapshot_check_column_exists(column_name, existing_columns) %}
  {{ return(column_name | lower in existing_columns | map('lower')) }}
{% endmacro %}
