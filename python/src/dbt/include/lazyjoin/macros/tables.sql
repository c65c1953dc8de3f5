{#- A table is replaced in one commit, so nothing is staged or renamed. -#}

{% materialization table, adapter='lazyjoin' %}
  {% call lazyjoin_model() %}
    {% do lazyjoin_write(this, lazyjoin_contracted(sql), replace=true) %}
  {% endcall %}
  {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}


{% materialization view, adapter='lazyjoin' %}
  {% do log(model.name ~ " is stored as a table, since lazyjoin has no views. With materialized='ephemeral' it is not stored.", info=true) %}
  {% call lazyjoin_model() %}
    {% do lazyjoin_write(this, lazyjoin_contracted(sql), replace=true) %}
    {% do adapter.remember_view(this) %}
  {% endcall %}
  {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}


{% materialization seed, adapter='lazyjoin' %}
  {% set seed = load_agate_table() %}
  {% do store_result('agate_table', response='OK', agate_table=seed) %}
  {% call lazyjoin_model() %}
    {% set options = dict(lazyjoin_job_options(), partition_by=config.get('partition_by')) %}
    {% do store_result('main', adapter.load_seed(this, seed.original_abspath, config.get('delimiter'), config.get('column_types', {}), options)) %}
  {% endcall %}
  {{ return({'relations': [this.incorporate(type='table')]}) }}
{% endmaterialization %}


{#- Runs its body between the model's hooks. If an earlier run has done so in part, only the remaining hooks run.
    The body too may find that out. -#}
{% macro lazyjoin_model(attempt={}) %}
  {% if config.get('sql_header') %}
    {% do exceptions.raise_compiler_error("lazyjoin has no sessions, so it takes no sql_header") %}
  {% endif %}
  {% do apply_grants(this, config.get('grants'), should_revoke=false) %}
  {% do persist_docs(this, model) %}
  {% if not attempt.get('is_resumed') %}
    {{ run_hooks(pre_hooks, inside_transaction=false) }}
    {{ run_hooks(pre_hooks, inside_transaction=true) }}
    {% do adapter.name_tables(lazyjoin_job_options().get('tables')) %}
    {{ caller() }}
    {% do adapter.name_tables(none) %}
  {% endif %}
  {% if attempt.get('is_resumed') %}
    {% do store_raw_result('main', message='rows were written by an earlier run', code='OK', rows_affected=0) %}
  {% endif %}

  {% set hooks = post_hooks | selectattr('transaction') | list + post_hooks | rejectattr('transaction') | list %}
  {% set done = namespace(count=0) %}
  {% for hook in hooks if attempt.get('is_resumed') %}
    {% set done.count = loop.index if adapter.has_committed(loop.index ~ hook.sql) else done.count %}
  {% endfor %}
  {% for hook in hooks %}
    {% set rendered = render(hook.sql) | trim if loop.index > done.count %}
    {% if rendered %}
      {% do adapter.name_next_job(loop.index ~ hook.sql) %}
      {% call statement() %}{{ rendered }}{% endcall %}
      {% do adapter.name_next_job(none) %}
    {% endif %}
  {% endfor %}
{% endmacro %}


{#- The model's main statement. Its keyword arguments are options of `Client.sql`. -#}
{% macro lazyjoin_write(target, select) %}
  {% set options = dict(lazyjoin_job_options(), partition_by=config.get('partition_by'), **kwargs) %}
  {% do write(select) %}
  {% do store_result('main', adapter.write_table(target, select, options)) %}
{% endmacro %}


{% macro lazyjoin_job_options(is_merged=false) %}
  {% set options = config.get('job_options') or {} %}
  {% for it in options if it in ['job_id', 'into', 'append', 'replace', 'replace_partitions', 'refresh', 'partition_by'] %}
    {% do exceptions.raise_compiler_error("job_options takes no " ~ it ~ ", since the model's other settings decide that") %}
  {% endfor %}
  {% for it in options if is_merged and it in ['min_rows', 'validate', 'max_unmatched'] %}
    {% do exceptions.raise_compiler_error("A model that merges takes no " ~ it ~ ", since a MERGE has no checks") %}
  {% endfor %}
  {{ return(options) }}
{% endmacro %}


{#- The query in the order of the model's contract, once its columns have been held against that. -#}
{% macro lazyjoin_contracted(select) %}
  {% if not config.get('contract').enforced %}
    {{ return(select) }}
  {% endif %}
  {% do get_assert_columns_equivalent(select) %}
  {#- This warns of each constraint, since none is enforced. -#}
  {% do get_table_columns_and_constraints() %}
  {{ return(get_select_subquery(select)) }}
{% endmacro %}


{% macro lazyjoin__create_table_as(temporary, relation, sql) -%}
  create or replace table {{ relation.render() }} as
  {{ sql }}
{% endmacro %}


{% macro lazyjoin__create_view_as(relation, sql) -%}
  {{ create_table_as(false, relation, sql) }}
{% endmacro %}


{% macro lazyjoin__apply_grants(relation, grant_config, should_revoke) %}
  {% if grant_config %}
    {% do exceptions.raise_compiler_error("lazyjoin has no rights for single tables, so it takes no grants") %}
  {% endif %}
{% endmacro %}


{% macro lazyjoin__persist_docs(relation, model, for_relation, for_columns) %}
  {% if config.persist_relation_docs() or config.persist_column_docs() %}
    {% do exceptions.warn("lazyjoin's tables have no comments, so persist_docs does nothing") %}
  {% endif %}
{% endmacro %}


{% macro lazyjoin__get_columns_in_relation(relation) %}
  {{ return(adapter.get_columns_in_relation(relation)) }}
{% endmacro %}


{% macro lazyjoin__create_columns(relation, columns) %}
  {% do alter_relation_add_remove_columns(relation, columns, []) %}
{% endmacro %}


{% macro lazyjoin__alter_relation_add_remove_columns(relation, add_columns, remove_columns) %}
  {% set kept = adapter.get_columns_in_relation(relation) | map(attribute='name') | map('lower') | list %}
  {% for column in add_columns or [] if column.name | lower in kept %}
    {% do exceptions.raise_compiler_error(relation ~ " already has a column " ~ column.quoted) %}
  {% endfor %}
  {% if add_columns or remove_columns %}
    {% set select %}
      select *
      {% if remove_columns %} exclude ({{ remove_columns | map(attribute='quoted') | join(', ') }}) {% endif %}
      {% for column in add_columns or [] %}, cast(null as {{ column.data_type }}) as {{ column.quoted }}{% endfor %}
      from {{ relation.render() }}
    {% endset %}
    {% do adapter.rewrite_table(relation, select) %}
  {% endif %}
{% endmacro %}


{% macro lazyjoin__alter_column_type(relation, column_name, new_column_type) %}
  {% set column = adapter.quote(column_name) %}
  {% set select %}
    select * replace (cast({{ column }} as {{ new_column_type }}) as {{ column }}) from {{ relation.render() }}
  {% endset %}
  {% do adapter.rewrite_table(relation, select) %}
{% endmacro %}
