//! Headless Chromium, driven over its debugging pipe. It ends when the pipe closes.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Child, ChildStdin, Command, Stdio};
use std::sync::mpsc::{self, Receiver};
use std::{env, fs, thread};

use base64::prelude::{BASE64_STANDARD, Engine};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::harness::{HANG_TIME, wait_until};

const FLAGS: &str = "--headless --remote-debugging-pipe --disable-gpu --disable-quic \
    --no-first-run --disable-background-networking --disable-component-update --disable-sync \
    --hide-scrollbars --window-size=1280,900";

pub struct Browser {
    process: Child,
    commands: Option<ChildStdin>,
    messages: Receiver<Value>,
    session: Value,
    calls: u64,
    /// Every address that a page has asked for.
    pub requests: Vec<String>,
    _profile: TempDir,
}

impl Browser {
    /// Runs `chromium`, or the program that `LAZYJOIN_CHROMIUM` names.
    pub fn start() -> Browser {
        let profile = tempfile::tempdir().unwrap();
        let mut command = Command::new("sh");
        // Chromium expects its pipe on descriptors 3 and 4.
        command.args(["-c", r#"exec "$0" "$@" 3<&0 4>&1 </dev/null >/dev/null 2>&1"#]);
        command.arg(env::var("LAZYJOIN_CHROMIUM").unwrap_or("chromium".into()));
        command.args(FLAGS.split(' ')).arg(format!("--user-data-dir={}", profile.path().display()));
        // SAFETY: it takes nothing, and cannot fail.
        command.args((unsafe { libc::geteuid() } == 0).then_some("--no-sandbox"));
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let (sender, messages) = mpsc::channel();
        let frames = BufReader::new(process.stdout.take().unwrap()).split(0).map_while(Result::ok);
        let mut parsed = frames.map_while(|frame| serde_json::from_slice(&frame).ok());
        thread::spawn(move || parsed.try_for_each(|message| sender.send(message)));

        let (commands, session, requests) = (process.stdin.take(), Value::Null, Vec::new());
        let mut browser =
            Browser { process, commands, messages, session, calls: 0, requests, _profile: profile };
        let tab = browser.call("Target.createTarget", json!({ "url": "about:blank" }));
        let attach = json!({ "targetId": tab["targetId"], "flatten": true });
        browser.session = browser.call("Target.attachToTarget", attach)["sessionId"].take();
        browser.call("Page.bringToFront", json!({}));
        for domain in ["Runtime", "Log", "Network"] {
            browser.call(&format!("{domain}.enable"), json!({}));
        }
        browser
    }

    pub fn open(&mut self, url: &str) {
        self.call("Page.navigate", json!({ "url": url }));
    }

    /// Evaluates JavaScript in the page. Returns null while the page is being replaced.
    pub fn evaluate(&mut self, expression: &str) -> Value {
        let question = json!({ "expression": expression, "returnByValue": true });
        self.call("Runtime.evaluate", question)["result"]["value"].take()
    }

    /// The text that can be seen in each element that matches.
    pub fn texts(&mut self, selector: &str) -> Vec<String> {
        let all = format!("[...document.querySelectorAll({selector:?})]");
        let seen =
            format!("{all}.filter(it => it.checkVisibility()).map(it => it.innerText ?? '')");
        serde_json::from_value(self.evaluate(&seen)).unwrap_or_default()
    }

    /// Waits until one element that matches shows all of `words`.
    #[track_caller]
    pub fn sees(&mut self, selector: &str, words: &[&str]) {
        eprintln!("waiting for {words:?} in `{selector}`");
        let mut last = Vec::new();
        wait_until(|| {
            let texts = self.texts(selector);
            let is_shown = texts.iter().any(|text| words.iter().all(|word| text.contains(word)));
            if !is_shown && texts != last {
                eprintln!("  so far {:.200}", texts.join(" | "));
                last = texts;
            }
            is_shown
        });
    }

    pub fn click(&mut self, selector: &str) {
        let click = format!("document.querySelector({selector:?}).click(), true");
        assert_eq!(self.evaluate(&click), true, "there is no `{selector}`");
    }

    pub fn type_into(&mut self, selector: &str, text: &str) {
        self.evaluate(&format!("document.querySelector({selector:?}).select()"));
        self.evaluate(&format!("document.querySelector({selector:?}).focus()"));
        self.call("Input.insertText", json!({ "text": text }));
    }

    pub fn point_at(&mut self, selector: &str) {
        let middle = self.evaluate(&format!(
            "(it => (it.scrollIntoView(), it = it.getBoundingClientRect(), \
             [it.x + it.width / 2, it.y + it.height / 2]))(document.querySelector({selector:?}))"
        ));
        let event = json!({ "type": "mouseMoved", "x": middle[0], "y": middle[1] });
        self.call("Input.dispatchMouseEvent", event);
    }

    pub fn resize(&mut self, width: u64, height: u64) {
        let screen =
            json!({ "width": width, "height": height, "deviceScaleFactor": 1, "mobile": false });
        self.call("Emulation.setDeviceMetricsOverride", screen);
    }

    pub fn prefer(&mut self, scheme: &str) {
        let feature = json!({ "name": "prefers-color-scheme", "value": scheme });
        self.call("Emulation.setEmulatedMedia", json!({ "features": [feature] }));
    }

    /// Checks that the page shows no broken value such as `NaN`, and saves a screenshot if
    /// `LAZYJOIN_SCREENSHOTS` names a folder.
    pub fn inspect(&mut self, name: &str) {
        let markup = self.evaluate("document.querySelector('main').innerHTML");
        for stray in ["NaN", "undefined", "Infinity", "null", "[object"] {
            assert!(!markup.as_str().unwrap().contains(stray), "{stray} is shown in {markup}");
        }
        let Some(folder) = env::var_os("LAZYJOIN_SCREENSHOTS") else { return };
        let size = self.evaluate("[innerWidth, document.documentElement.scrollHeight]");
        self.resize(size[0].as_u64().unwrap(), size[1].as_u64().unwrap());
        let picture = self.call("Page.captureScreenshot", json!({}));
        let picture = BASE64_STANDARD.decode(picture["data"].as_str().unwrap()).unwrap();
        fs::write(Path::new(&folder).join(format!("{name}.png")), picture).unwrap();
    }

    /// Fails if a page has thrown, or has broken its own security policy.
    fn call(&mut self, method: &str, params: Value) -> Value {
        self.calls += 1;
        let mut call = json!({ "id": self.calls, "method": method, "params": params });
        if !self.session.is_null() {
            call["sessionId"] = self.session.clone();
        }
        write!(self.commands.as_ref().unwrap(), "{call}\0").expect("chromium is installed");
        loop {
            let mut message = self.messages.recv_timeout(HANG_TIME).expect("chromium answers");
            let event = &message["params"];
            match message["method"].as_str() {
                Some("Runtime.exceptionThrown") => panic!("the page threw: {event:#}"),
                Some("Log.entryAdded") => {
                    assert_ne!(event["entry"]["source"], "security", "{event:#}")
                }
                Some("Network.requestWillBeSent") => {
                    self.requests.push(event["request"]["url"].as_str().unwrap().into());
                }
                _ if message["id"] == self.calls => return message["result"].take(),
                _ => {}
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        self.commands = None;
        self.process.wait().ok();
    }
}
