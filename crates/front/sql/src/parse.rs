//! Parses one statement, in bounded time and stack.

use std::collections::BTreeSet;

use lazyjoin_predicate::{BoundedDialect, excerpt};
use sqlparser::ast::Query;
use sqlparser::keywords::Keyword;
use sqlparser::parser::{Parser, ParserError};
use sqlparser::tokenizer::{Token, TokenWithSpan};

use crate::template::HOLE;
use crate::{Result, SqlError, joined, quote};

/// The text goes into the Raft log.
const TEXT_BYTES_MAX: usize = 256 << 10;
/// Commas and literals cannot deepen the tree, so they do not count.
const TOKENS_MAX: usize = 20_000;
const BRACKETS_MAX: i32 = 40;
const PARSER_DEPTH_MAX: usize = 200;

pub fn parse(text: &str) -> Result<Box<Query>> {
    let invalid = |error| match error {
        ParserError::RecursionLimitExceeded => SqlError::TooLarge,
        ParserError::ParserError(why) | ParserError::TokenizerError(why) => {
            SqlError::Syntax(excerpt(&why))
        }
    };
    if text.len() > TEXT_BYTES_MAX {
        return Err(SqlError::TooLarge);
    }
    if text.contains(HOLE) {
        return Err(SqlError::Syntax("it has a NUL character".into()));
    }
    let mut tokens = BoundedDialect::tokenize(text).map_err(invalid)?;
    tokens.retain(|it| !matches!(it.token, Token::Whitespace(_)));
    while tokens.pop_if(|it| it.token == Token::SemiColon).is_some() {}
    check_size(&tokens)?;
    check_is_one_query(&tokens)?;
    replace_keywords(&mut tokens);
    let tokens = with_closed_arguments(with_filter_keywords(&with_select_lists(&tokens)));

    let dialect = BoundedDialect::new(tokens.len());
    let parser = Parser::new(&dialect).with_recursion_limit(PARSER_DEPTH_MAX);
    let mut parser = parser.with_tokens_with_locations(tokens);
    let query = parser.parse_query();
    if dialect.is_exhausted() {
        return Err(SqlError::TooLarge);
    }
    let query = query.map_err(invalid)?;
    parser.expect_token(&Token::EOF).map_err(invalid)?;
    Ok(query)
}

fn check_size(tokens: &[TokenWithSpan]) -> Result<()> {
    let (mut count, mut depth) = (0, 0);
    for token in tokens {
        match token.token {
            Token::Comma | Token::Number(..) | Token::SingleQuotedString(_) => continue,
            Token::LParen | Token::LBracket => depth += 1,
            Token::RParen | Token::RBracket => depth -= 1,
            _ => {}
        }
        count += 1;
        if count > TOKENS_MAX || depth > BRACKETS_MAX {
            return Err(SqlError::TooLarge);
        }
    }
    Ok(())
}

fn check_is_one_query(tokens: &[TokenWithSpan]) -> Result<()> {
    if tokens.iter().any(|it| it.token == Token::SemiColon) {
        return Err(SqlError::Unsupported("more than one statement".into()));
    }
    match tokens.first().map_or(Keyword::NoKeyword, keyword) {
        Keyword::SELECT | Keyword::WITH | Keyword::FROM | Keyword::NoKeyword => Ok(()),
        Keyword::INSERT | Keyword::DELETE | Keyword::UPDATE | Keyword::MERGE => Ok(()),
        _ => {
            let start = quote(joined(tokens.iter().take(2), " "));
            Err(SqlError::Unsupported(format!(
                "{start}, or any statement but SELECT, INSERT, DELETE, UPDATE and MERGE,"
            )))
        }
    }
}

/// The parser lacks DuckDB's `ASOF [LEFT] JOIN`. It has ClickHouse's `GLOBAL`, which stands in the same
/// place, so a join that it calls global is an `ASOF` join.
fn replace_keywords(tokens: &mut [TokenWithSpan]) {
    for token in tokens {
        if let Token::Word(word) = &mut token.token {
            word.keyword = match word.keyword {
                Keyword::ASOF => Keyword::GLOBAL,
                // These are plain names in DuckDB.
                Keyword::GLOBAL | Keyword::TOP => Keyword::NoKeyword,
                // These mean the clock only where no column has the name.
                Keyword::CURRENT_DATE
                | Keyword::CURRENT_TIME
                | Keyword::CURRENT_TIMESTAMP
                | Keyword::LOCALTIME
                | Keyword::LOCALTIMESTAMP => Keyword::NoKeyword,
                other => other,
            };
        }
    }
}

/// Puts `SELECT *` before each query that has only a `FROM`, after which the parser would take no `WHERE`.
fn with_select_lists(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    use Keyword::{DELETE, EXCEPT, FROM, INTERSECT, MERGE, SELECT, UNION, UPDATE, WITH};
    // For each open bracket: whether a query's body may begin, and the `FROM` that has begun one.
    let (mut levels, mut bare) = (vec![(true, None)], BTreeSet::new());
    for (at, token) in tokens.iter().enumerate() {
        let depth = levels.len();
        let (may_begin, from) = levels.last_mut().expect("the outermost level stays");
        match (&token.token, keyword(token)) {
            (Token::LParen, _) => {
                let next = tokens.get(at + 1).map(keyword);
                levels.push((matches!(next, Some(FROM | WITH)), None));
            }
            (Token::RParen, _) if depth > 1 => _ = levels.pop(),
            (_, UNION | EXCEPT | INTERSECT) => (*may_begin, *from) = (true, None),
            (_, FROM) if std::mem::take(may_begin) => _ = bare.insert(*from.insert(at)),
            // A column may have such a name, but a statement begins at the start, or after the `)` of a `WITH`.
            (_, DELETE | UPDATE | MERGE)
                if depth == 1 && (at == 0 || tokens[at - 1].token == Token::RParen) =>
            {
                *may_begin = false
            }
            (_, SELECT) => {
                *may_begin = false;
                from.take().map(|at| bare.remove(&at));
            }
            _ => {}
        }
    }
    let list = [Token::make_keyword("SELECT"), Token::Mul].map(TokenWithSpan::wrap);
    let before = |at| if bare.contains(&at) { &list[..] } else { &[] };
    tokens.iter().enumerate().flat_map(|(at, it)| before(at).iter().chain([it])).cloned().collect()
}

/// Puts the `WHERE` into `count(*) FILTER (n > 1)`.
fn with_filter_keywords(tokens: &[TokenWithSpan]) -> Vec<TokenWithSpan> {
    let mut all: Vec<TokenWithSpan> = Vec::new();
    for token in tokens {
        if let [.., close, word, open] = &all[..]
            && (&close.token, &open.token) == (&Token::RParen, &Token::LParen)
            && keyword(word) == Keyword::FILTER
            && keyword(token) != Keyword::WHERE
        {
            all.push(TokenWithSpan::wrap(Token::make_keyword("WHERE")));
        }
        all.push(token.clone());
    }
    all
}

/// Puts brackets around the argument in `lag(max(kg) IGNORE NULLS)`, or the parser would give the words to `max`.
fn with_closed_arguments(tokens: Vec<TokenWithSpan>) -> Vec<TokenWithSpan> {
    // For each open bracket, where its latest argument starts.
    let (mut all, mut starts) = (Vec::<TokenWithSpan>::new(), Vec::new());
    for token in tokens {
        let mut start = starts.pop_if(|_| matches!(token.token, Token::RParen | Token::Comma));
        if let [.., close, treatment, nulls] = &all[..]
            && (&close.token, &token.token) == (&Token::RParen, &Token::RParen)
            && matches!(keyword(treatment), Keyword::IGNORE | Keyword::RESPECT)
            && keyword(nulls) == Keyword::NULLS
            && let Some(start) = start.take()
        {
            all.insert(all.len() - 2, TokenWithSpan::wrap(Token::RParen));
            all.insert(start, TokenWithSpan::wrap(Token::LParen));
        }
        if token.token == Token::LParen || (token.token == Token::Comma && start.is_some()) {
            starts.push(all.len() + 1);
        }
        all.push(token);
    }
    all
}

fn keyword(token: &TokenWithSpan) -> Keyword {
    if let Token::Word(word) = &token.token { word.keyword } else { Keyword::NoKeyword }
}
