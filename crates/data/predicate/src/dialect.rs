//! Keeps `sqlparser` to a bounded amount of time and stack, whatever the text.
//!
//! It backtracks, and some of its grammar for queries recurses without counting its depth. So it is
//! never shown a query, and it is stopped once it has come back to one token too often.

use std::any::TypeId;
use std::cell::{Cell, RefCell};

use sqlparser::ast::{DataType, Expr, UnaryOperator};
use sqlparser::dialect::{Dialect, DuckDbDialect, Precedence};
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan, Tokenizer, Whitespace};

/// Supported syntax needs a few visits. With this limit, the time is linear in the text's length.
const VISITS_MAX: u8 = 64;

/// The part of DuckDB's dialect that supported expressions and queries need, for parsing one text.
#[derive(Debug)]
pub struct BoundedDialect {
    /// How often an expression or a type has been tried at each token.
    visits: RefCell<Vec<u8>>,
    is_exhausted: Cell<bool>,
}

impl BoundedDialect {
    pub fn new(tokens: usize) -> BoundedDialect {
        BoundedDialect { visits: vec![0; tokens + 1].into(), is_exhausted: false.into() }
    }

    /// Refuses text that DuckDB would cut into other tokens.
    pub fn tokenize(text: &str) -> Result<Vec<TokenWithSpan>, ParserError> {
        let refuse = |why: &str| Err(ParserError::TokenizerError(why.into()));
        let has_code_points = text.contains("\\u") || text.contains("\\U");
        let mut tokens = Tokenizer::new(&BoundedDialect::new(0), text).tokenize_with_location()?;
        for TokenWithSpan { token, .. } in &mut tokens {
            match token {
                // The tokenizer reads these as characters, and DuckDB as letters and digits.
                Token::EscapedStringLiteral(_) if has_code_points => {
                    return refuse(
                        "`\\u` cannot be used with E'…'; write the character, or use chr",
                    );
                }
                Token::EscapedStringLiteral(it) => *token = Token::SingleQuotedString(it.clone()),
                // DuckDB ends a comment there, and the tokenizer has swallowed the lines after it.
                Token::Whitespace(Whitespace::SingleLineComment { comment, .. })
                    if comment.trim_end().contains('\r') =>
                {
                    return refuse("a `--` comment ends in a lone CR; end lines with LF or CRLF");
                }
                _ => {}
            }
        }
        Ok(tokens)
    }

    fn power_precedence(&self) -> u8 {
        self.prec_value(Precedence::MulDivModOp) + 1
    }

    /// The parser may swallow the error that stopped it, so ask this afterwards.
    pub fn is_exhausted(&self) -> bool {
        self.is_exhausted.get()
    }

    /// Returns `None` if the parser may go on.
    fn visit<T>(&self, parser: &Parser) -> Option<Result<T, ParserError>> {
        let mut visits = self.visits.borrow_mut();
        let at = parser.index().min(visits.len() - 1);
        visits[at] = visits[at].saturating_add(1);
        self.is_exhausted.update(|was| was || visits[at] > VISITS_MAX);
        self.is_exhausted().then_some(Err(ParserError::RecursionLimitExceeded))
    }
}

macro_rules! as_in_duckdb {
    ($($feature:ident),*) => {$(
        fn $feature(&self) -> bool {
            DuckDbDialect.$feature()
        }
    )*};
}

impl Dialect for BoundedDialect {
    fn dialect(&self) -> TypeId {
        DuckDbDialect.dialect()
    }

    fn is_identifier_start(&self, letter: char) -> bool {
        DuckDbDialect.is_identifier_start(letter)
    }

    fn is_identifier_part(&self, letter: char) -> bool {
        DuckDbDialect.is_identifier_part(letter)
    }

    /// DuckDB has PostgreSQL's precedences for these.
    fn get_next_precedence(&self, parser: &Parser) -> Option<Result<u8, ParserError>> {
        Some(Ok(match &parser.peek_token_ref().token {
            Token::StringConcat
            | Token::Ampersand
            | Token::Pipe
            | Token::Arrow
            | Token::LongArrow => self.prec_value(Precedence::PlusMinus) - 1,
            Token::Caret => self.power_precedence(),
            token if is_null_test(token) => self.prec_value(Precedence::Is),
            _ => return None,
        }))
    }

    /// A sign binds more tightly than `^`, and `NOT` binds no more tightly before `EXISTS` than elsewhere.
    fn parse_prefix(&self, parser: &mut Parser) -> Option<Result<Expr, ParserError>> {
        self.visit(parser).or_else(|| {
            let (op, precedence) = match parser.peek_tokens_ref().map(|it| &it.token) {
                [Token::Minus, _] => (UnaryOperator::Minus, self.power_precedence()),
                [Token::Plus, _] => (UnaryOperator::Plus, self.power_precedence()),
                [Token::Word(not), Token::Word(next)]
                    if (not.keyword, next.keyword) == (Keyword::NOT, Keyword::EXISTS) =>
                {
                    (UnaryOperator::Not, self.prec_value(Precedence::UnaryNot))
                }
                _ => return None,
            };
            parser.advance_token();
            Some(parser.parse_subexpr(precedence).map(|it| Expr::UnaryOp { op, expr: it.into() }))
        })
    }

    fn parse_infix(
        &self,
        parser: &mut Parser,
        _: &Expr,
        _: u8,
    ) -> Option<Result<Expr, ParserError>> {
        is_null_test(&parser.peek_token_ref().token)
            .then(|| Err(ParserError::ParserError("write IS NULL in place of ISNULL".into())))
    }

    fn parse_data_type(&self, parser: &mut Parser) -> Option<Result<DataType, ParserError>> {
        self.visit(parser)
    }

    fn supports_select_wildcard_rename(&self) -> bool {
        true
    }

    fn supports_window_function_null_treatment_arg(&self) -> bool {
        true
    }

    fn supports_string_escape_constant(&self) -> bool {
        true
    }

    /// Otherwise the second part of a string that goes on in the next line would be taken for an alias.
    fn supports_string_literal_column_alias(&self, follows_as: bool) -> bool {
        follows_as
    }

    as_in_duckdb!(
        allow_extract_single_quotes,
        supports_comma_separated_trim,
        supports_comparison_in_between_low_bound,
        supports_cte_materialization,
        supports_filter_during_aggregation,
        supports_from_first_select,
        supports_group_by_expr,
        supports_named_fn_args_with_assignment_operator,
        supports_nested_comments,
        supports_notnull_operator,
        supports_numeric_literal_underscores,
        supports_order_by_all,
        supports_select_wildcard_exclude,
        supports_select_wildcard_replace,
        supports_trailing_commas
    );
}

/// The parser lacks this operator, and would take it for an alias.
fn is_null_test(token: &Token) -> bool {
    matches!(token, Token::Word(it) if it.quote_style.is_none() && it.value.eq_ignore_ascii_case("isnull"))
}

/// In an expression, a query can begin only after a bracket. This turns each keyword that could
/// begin one there into a plain name, since a column may be called `values` or `update`. Returns
/// false if the text certainly has a query.
pub fn hide_queries(tokens: &mut [TokenWithSpan]) -> bool {
    use Keyword::*;
    let mut is_after_bracket = false;
    for token in tokens.iter_mut().map(|it| &mut it.token) {
        match token {
            Token::Whitespace(_) => continue,
            Token::Word(word) if is_after_bracket => match word.keyword {
                SELECT | WITH | FROM => return false,
                VALUES | VALUE | TABLE | INSERT | UPDATE | DELETE | MERGE => {
                    word.keyword = NoKeyword
                }
                _ => {}
            },
            _ => {}
        }
        is_after_bracket = *token == Token::LParen;
    }
    true
}
