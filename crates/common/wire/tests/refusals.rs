//! Each kind of misconfiguration is refused with an error that names it.

use std::fs;
use std::os::unix::fs::PermissionsExt;

use lazyjoin_model::Address;
use lazyjoin_wire::{
    KeysError, Listener, PROTOCOL_VERSION, Purpose, Role, Security, WireError, keygen,
};
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

fn key_folder() -> TempDir {
    let folder = TempDir::new().unwrap();
    keygen(&folder).unwrap();
    folder
}

async fn node(security: Security) -> Listener {
    Listener::bind(&Address("127.0.0.1:0".into()), security).await.unwrap()
}

async fn refusal(dialer: Security, listener: Security) -> WireError {
    let listener = node(listener).await;
    dialer.connect(&listener.local_address(), Purpose::Data).await.unwrap_err()
}

/// What a dialer makes of a server that answers `reply`.
async fn error_for_reply(reply: &[u8]) -> WireError {
    let server = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (address, security) =
        (Address(server.local_addr().unwrap().to_string()), Security::insecure());
    let answer = async {
        let (mut stream, _) = server.accept().await.unwrap();
        stream.write_all(reply).await.unwrap();
        stream
    };
    tokio::join!(security.connect(&address, Purpose::Data), answer).0.unwrap_err()
}

#[tokio::test]
async fn the_role_comes_from_the_certificate_and_limits_the_purpose() {
    let folder = key_folder();
    let mut listener = node(Security::load(&folder, Role::Node).unwrap()).await;
    for role in [Role::Node, Role::Client, Role::Reader] {
        for purpose in [Purpose::Quorum, Purpose::Session, Purpose::Client, Purpose::Data] {
            let security = Security::load(&folder, role).unwrap();
            let dialed = security.connect(&listener.local_address(), purpose).await;
            if role != Role::Node && matches!(purpose, Purpose::Quorum | Purpose::Session) {
                assert!(matches!(dialed, Err(WireError::Forbidden { .. })));
            } else {
                let accepted = listener.accept().await;
                assert_eq!((accepted.role(), accepted.purpose()), (role, purpose));
            }
        }
    }
}

#[tokio::test]
async fn each_mismatch_has_its_own_error() {
    let (tls, plain) = (Security::ephemeral, Security::insecure);
    assert!(matches!(refusal(tls(), tls()).await, WireError::WrongKeys { .. }));
    assert!(matches!(refusal(plain(), tls()).await, WireError::PeerRequiresTls { .. }));
    assert!(matches!(refusal(tls(), plain()).await, WireError::PeerIsInsecure { .. }));
    assert!(matches!(error_for_reply(b"HTTP/1.1 400").await, WireError::NotLazyjoin { .. }));
    assert!(matches!(
        error_for_reply(b"LZYJ\x01\x02\x01").await,
        WireError::Version { theirs: 258, .. }
    ));
}

#[tokio::test]
async fn a_client_cannot_pose_as_a_node() {
    let folder = key_folder();
    let [node, client] =
        [Role::Node, Role::Client].map(|role| Security::load(&folder, role).unwrap());
    assert!(matches!(refusal(node, client).await, WireError::WrongKeys { .. }));
}

#[tokio::test]
async fn a_dialer_of_another_version_is_told_this_one() {
    let listener = node(Security::insecure()).await;
    let mut stream = TcpStream::connect(listener.local_address().0).await.unwrap();
    stream.write_all(b"LZYJ\xff\xff\0\0\0\0\0\0\0\0\0\0").await.unwrap();
    let mut reply = [0; 7];
    stream.read_exact(&mut reply).await.unwrap();
    assert_eq!(reply[4..6], PROTOCOL_VERSION.to_be_bytes());
    assert_ne!(reply[6], 0, "it was welcomed");
}

#[test]
fn keys_are_private_and_never_overwritten() {
    let folder = key_folder();
    let key = folder.path().join("node.key");
    let before = fs::read(&key).unwrap();
    assert_eq!(key.metadata().unwrap().permissions().mode() & 0o777, 0o600);
    assert!(matches!(keygen(&folder), Err(KeysError::Exists { .. })));
    assert_eq!(fs::read(&key).unwrap(), before);
}

#[test]
fn a_client_falls_back_to_the_keys_of_a_reader() {
    let folder = key_folder();
    let role = || Security::load(&folder, Role::Client).map(|security| security.role());
    assert_eq!(role().unwrap(), Role::Client);
    fs::remove_file(folder.path().join("client.key")).unwrap();
    assert_eq!(role().unwrap(), Role::Reader);
    fs::remove_file(folder.path().join("reader.key")).unwrap();
    assert_eq!(role().unwrap(), Role::Node);
    fs::remove_file(folder.path().join("node.key")).unwrap();
    assert!(matches!(role(), Err(KeysError::Read { .. })));
}

#[test]
fn files_from_two_folders_do_not_mix() {
    for file in ["ca.crt", "node.crt", "node.key"] {
        let (folder, other) = (key_folder(), key_folder());
        fs::copy(other.path().join(file), folder.path().join(file)).unwrap();
        assert!(matches!(Security::load(&folder, Role::Node), Err(KeysError::Unusable { .. })));
    }
}

#[test]
fn keys_that_are_swapped_between_two_of_their_files_are_read_again() {
    let (folder, other) = (key_folder(), key_folder());
    let (key, aside) = (folder.path().join("client.key"), folder.path().join("aside"));
    fs::rename(&key, &aside).unwrap();
    assert!(std::process::Command::new("mkfifo").arg(&key).status().unwrap().success());
    // The first reading gets the other folder's key through the pipe.
    let swapping = std::thread::spawn(move || {
        let mut pipe = fs::File::create(&key).unwrap();
        fs::rename(aside, key).unwrap();
        let foreign = fs::read(other.path().join("client.key")).unwrap();
        std::io::Write::write_all(&mut pipe, &foreign).unwrap();
    });
    assert_eq!(Security::load(&folder, Role::Client).unwrap().role(), Role::Client);
    swapping.join().unwrap();
}
