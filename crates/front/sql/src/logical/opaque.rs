//! What DataFusion is shown of a statement: tables of booleans, and functions of booleans that it cannot run.

use std::sync::{Arc, LazyLock};

use arrow_schema::{DataType, Field, FieldRef, Schema};
use datafusion_common::config::ConfigOptions;
use datafusion_common::{Result, TableReference, internal_err};
use datafusion_expr::builder::LogicalTableSource;
use datafusion_expr::function::{AccumulatorArgs, PartitionEvaluatorArgs, WindowUDFFieldArgs};
use datafusion_expr::planner::ContextProvider;
use datafusion_expr::{
    Accumulator, Aggregate, AggregateUDF, AggregateUDFImpl, ColumnarValue, Expr, HigherOrderUDF,
    PartitionEvaluator, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, TableSource,
    TypeSignature, Volatility, WindowFunctionDefinition, WindowUDF, WindowUDFImpl,
};

use crate::resolve::{Resolved, Scan};
use crate::template::{Kind, Template};

pub struct Provider<'a>(pub &'a Resolved, pub ConfigOptions);

#[derive(Debug, PartialEq, Eq, Hash)]
struct Opaque {
    name: String,
    template: Arc<Template>,
}

pub fn call(template: Template, operands: impl IntoIterator<Item = Expr>) -> Expr {
    let operands = operands.into_iter().collect();
    match template.kind {
        Kind::Aggregate(_) => AggregateUDF::from(Opaque::of(template)).call(operands),
        _ => ScalarUDF::from(Opaque::of(template)).call(operands),
    }
}

/// The inverse of [`call`].
pub fn as_call(expr: &Expr) -> Option<(&Arc<Template>, &[Expr])> {
    let (function, operands): (&dyn std::any::Any, _) = match expr {
        Expr::Alias(it) => return as_call(&it.expr),
        Expr::ScalarFunction(it) => (it.func.inner().as_ref(), &it.args),
        Expr::AggregateFunction(it) => (it.func.inner().as_ref(), &it.params.args),
        Expr::WindowFunction(call) if let WindowFunctionDefinition::WindowUDF(it) = &call.fun => {
            (it.inner().as_ref(), &call.params.args)
        }
        _ => return None,
    };
    Some((&function.downcast_ref::<Opaque>()?.template, operands))
}

/// It is empty for a plain `GROUP BY`.
pub fn grouping_sets(aggregate: &Aggregate) -> &[u64] {
    let mut kinds = aggregate.group_expr.iter().filter_map(as_call).map(|it| &it.0.kind);
    kinds
        .find_map(|it| if let Kind::NoGroup(sets) = it { Some(&sets[..]) } else { None })
        .unwrap_or_default()
}

pub fn scan_named<'a>(resolved: &'a Resolved, name: &TableReference) -> &'a Scan {
    &resolved.scans[name.table()[1..].parse::<usize>().expect("the resolver has numbered it")]
}

pub fn table_of<'a>(columns: impl Iterator<Item = &'a String>) -> Arc<dyn TableSource> {
    let fields = Vec::from_iter(columns.map(|name| Field::new(name, DataType::Boolean, true)));
    Arc::new(LogicalTableSource::new(Schema::new(fields).into()))
}

impl Opaque {
    fn of(template: Template) -> Opaque {
        Opaque { name: template.name(), template: template.into() }
    }

    fn any_operands(&self) -> &'static Signature {
        static SIGNATURES: LazyLock<[Signature; 2]> = LazyLock::new(|| {
            let any = || vec![TypeSignature::Nullary, TypeSignature::VariadicAny];
            [Volatility::Immutable, Volatility::Volatile].map(|it| Signature::one_of(any(), it))
        });
        // DataFusion copies nothing that is volatile.
        &SIGNATURES[usize::from(self.template.kind == Kind::Fence)]
    }
}

macro_rules! describe {
    () => {
        fn name(&self) -> &str {
            &self.name
        }

        fn signature(&self) -> &Signature {
            self.any_operands()
        }
    };
}

impl ScalarUDFImpl for Opaque {
    describe!();

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn is_strict(&self) -> bool {
        match &self.template.kind {
            Kind::Equal(equality) => !equality.is_null_safe,
            kind => matches!(kind, Kind::Strict | Kind::Bound(_) | Kind::Unequal(_)),
        }
    }

    fn invoke_with_args(&self, _: ScalarFunctionArgs) -> Result<ColumnarValue> {
        internal_err!("a template is only planned")
    }
}

impl AggregateUDFImpl for Opaque {
    describe!();

    fn return_type(&self, _: &[DataType]) -> Result<DataType> {
        Ok(DataType::Boolean)
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("a template is only planned")
    }
}

impl WindowUDFImpl for Opaque {
    describe!();

    fn field(&self, wanted: WindowUDFFieldArgs) -> Result<FieldRef> {
        Ok(Field::new(wanted.name(), DataType::Boolean, true).into())
    }

    fn partition_evaluator(
        &self,
        _: PartitionEvaluatorArgs,
    ) -> Result<Box<dyn PartitionEvaluator>> {
        internal_err!("a template is only planned")
    }
}

impl Provider<'_> {
    fn function<F: From<Opaque>>(
        &self,
        name: &str,
        is_wanted: fn(&Kind) -> bool,
    ) -> Option<Arc<F>> {
        let template = self.0.templates.get(name).filter(|it| is_wanted(&it.kind))?;
        Some(Arc::new(Opaque::of(template.clone()).into()))
    }
}

impl ContextProvider for Provider<'_> {
    fn get_table_source(&self, name: TableReference) -> Result<Arc<dyn TableSource>> {
        Ok(table_of(scan_named(self.0, &name).columns.iter().map(|(id, _)| id)))
    }

    fn get_function_meta(&self, name: &str) -> Option<Arc<ScalarUDF>> {
        self.function(name, |it| !matches!(it, Kind::Aggregate(_) | Kind::Window(_) | Kind::Unnest))
    }

    fn get_aggregate_meta(&self, name: &str) -> Option<Arc<AggregateUDF>> {
        self.function(name, |it| matches!(it, Kind::Aggregate(_)))
    }

    fn get_window_meta(&self, name: &str) -> Option<Arc<WindowUDF>> {
        self.function(name, |it| matches!(it, Kind::Window(_) | Kind::Unnest))
    }

    fn get_higher_order_meta(&self, _: &str) -> Option<Arc<HigherOrderUDF>> {
        None
    }

    fn get_variable_type(&self, _: &[String]) -> Option<DataType> {
        None
    }

    fn options(&self) -> &ConfigOptions {
        &self.1
    }

    fn udf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn higher_order_function_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udaf_names(&self) -> Vec<String> {
        Vec::new()
    }

    fn udwf_names(&self) -> Vec<String> {
        Vec::new()
    }
}
