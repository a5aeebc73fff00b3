//! TLS 1.3's records on a stream, once rustls has done the handshake.
//!
//! rustls copies each byte three times on its way through, and has only one library's cipher. So it hands
//! over the keys, as it would to a kernel, and a record is sealed from where its bytes lie and opened to where they are
//! wanted. On the wire nothing differs. rustls still derives each further key.

use std::io;

use rustls::client::ClientConnectionData;
use rustls::kernel::KernelConnection;
use rustls::server::ServerConnectionData;
use rustls::{AlertDescription, ConnectionTrafficSecrets, ContentType};

use super::cipher::{Cipher, Nonce, TAG_BYTES};
use super::session::Side;
use crate::handshake::invalid_data;

pub(crate) const HEADER_BYTES: usize = 5;
/// The most that a record holds.
const MAX_CLEAR_BYTES: usize = 16 << 10;
/// The header, the type of the contents, and the tag.
const OVERHEAD_BYTES: usize = HEADER_BYTES + 1 + TAG_BYTES;
pub(crate) const MAX_RECORD_BYTES: usize = MAX_CLEAR_BYTES + OVERHEAD_BYTES;
/// All sealed records begin so, and go on with their length.
const HEADER_START: [u8; 3] = [23, 3, 3];
/// So many are sealed with one key, which is within AES-GCM's limit in section 5.5 of RFC 8446.
const RECORDS_PER_KEY: u64 = 1 << 24;
/// A handshake message, whose last byte says whether the peer should change its key too.
const KEY_UPDATE: [u8; 5] = [24, 0, 0, 1, 0];
const KEY_UPDATE_REQUEST: [u8; 5] = [24, 0, 0, 1, 1];

/// Both directions of a connection. After an error it is of no further use.
pub(crate) struct Records {
    schedule: Schedule,
    sending: Direction,
    receiving: Direction,
    /// The number of the record that announces the next key for sending.
    last_of_key: u64,
}

enum Schedule {
    Caller(KernelConnection<ClientConnectionData>),
    Callee(KernelConnection<ServerConnectionData>),
}

struct Direction {
    key: Cipher,
    iv: Nonce,
    /// The number of the next record.
    next: u64,
}

impl Records {
    pub(super) fn new(side: Side) -> io::Result<Self> {
        let parts = match side {
            Side::Caller(it) => {
                it.dangerous_into_kernel_connection().map(|it| (it.0, Schedule::Caller(it.1)))
            }
            Side::Callee(it) => {
                it.dangerous_into_kernel_connection().map(|it| (it.0, Schedule::Callee(it.1)))
            }
        };
        let (secrets, schedule) = parts.map_err(invalid_data)?;
        let (sending, receiving) = (Direction::new(secrets.tx)?, Direction::new(secrets.rx)?);
        Ok(Self { schedule, sending, receiving, last_of_key: RECORDS_PER_KEY - 1 })
    }

    /// What full records make of so many bytes.
    pub(crate) const fn sealed_bytes(clear_bytes: usize) -> usize {
        clear_bytes + clear_bytes.div_ceil(MAX_CLEAR_BYTES) * OVERHEAD_BYTES
    }

    /// The size of the record that `bytes` begin with, if they have its header.
    pub(crate) fn record_bytes(bytes: &[u8]) -> io::Result<Option<usize>> {
        let Some(&[start @ .., high, low]) = bytes.first_chunk::<HEADER_BYTES>() else { return Ok(None) };
        let len = HEADER_BYTES + usize::from(u16::from_be_bytes([high, low]));
        let is_sound = start == HEADER_START && (OVERHEAD_BYTES..=MAX_RECORD_BYTES).contains(&len);
        if is_sound { Ok(Some(len)) } else { Err(invalid_data("the peer sent no sealed TLS record")) }
    }

    /// Moves the front of `clear` into one record at the front of `room`, and cuts both off. Returns false if it might not fit.
    pub(crate) fn seal(&mut self, clear: &mut &[u8], room: &mut &mut [u8]) -> io::Result<bool> {
        let (now, later) = clear.split_at(clear.len().min(MAX_CLEAR_BYTES));
        if room.len() < now.len() + KEY_UPDATE.len() + 2 * OVERHEAD_BYTES {
            return Ok(false);
        }
        if self.sending.next >= self.last_of_key {
            self.sending.seal(ContentType::Handshake, &KEY_UPDATE, room)?;
            let secrets = match &mut self.schedule {
                Schedule::Caller(it) => it.update_tx_secret(),
                Schedule::Callee(it) => it.update_tx_secret(),
            };
            self.sending = Direction::new(secrets.map_err(invalid_data)?)?;
            self.last_of_key = RECORDS_PER_KEY - 1;
        }
        *clear = later;
        self.sending.seal(ContentType::ApplicationData, now, room).map(|()| true)
    }

    /// Puts the contents of one whole `record` at the front of `room`, and what does not fit there at the end of `rest`.
    /// Returns how much of `room` they take. It may overwrite the byte after them.
    pub(crate) fn open(
        &mut self,
        record: &mut [u8],
        room: &mut [u8],
        rest: &mut Vec<u8>,
    ) -> io::Result<usize> {
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        let (sealed, tag) = body.split_at_mut(body.len() - TAG_BYTES);
        let (nonce, place) = (self.receiving.next_nonce(), room.get_mut(..sealed.len()));
        let fits = place.is_some();
        let opened = self.receiving.key.open(nonce, header, (sealed, tag), place);
        let opened = opened.ok_or_else(|| invalid_data(rustls::Error::DecryptError))?;
        // Zeros may follow the type.
        let len = opened.iter().rposition(|byte| *byte != 0).unwrap_or(0);
        match (ContentType::from(opened[len]), &opened[..len]) {
            (ContentType::ApplicationData, _) if fits => Ok(len),
            (ContentType::ApplicationData, _) => {
                let (now, later) = sealed[..len].split_at(len.min(room.len()));
                room[..now.len()].copy_from_slice(now);
                rest.extend_from_slice(later);
                Ok(now.len())
            }
            (kind, message) => self.heed(kind, message).map(|()| 0),
        }
    }

    /// No node sends tickets, and every alert ends the connection.
    fn heed(&mut self, kind: ContentType, message: &[u8]) -> io::Result<()> {
        match (kind, message) {
            (ContentType::Handshake, _) if message == KEY_UPDATE => {}
            (ContentType::Handshake, _) if message == KEY_UPDATE_REQUEST => self.last_of_key = 0,
            (ContentType::Alert, &[_, alert]) => {
                return Err(match alert.into() {
                    AlertDescription::CloseNotify => io::ErrorKind::UnexpectedEof.into(),
                    alert => invalid_data(rustls::Error::AlertReceived(alert)),
                });
            }
            _ => return Err(invalid_data("the peer sent an unexpected TLS message")),
        }
        let secrets = match &mut self.schedule {
            Schedule::Caller(it) => it.update_rx_secret(),
            Schedule::Callee(it) => it.update_rx_secret(),
        };
        Direction::new(secrets.map_err(invalid_data)?).map(|next| self.receiving = next)
    }
}

impl Direction {
    fn new((next, secrets): (u64, ConnectionTrafficSecrets)) -> io::Result<Self> {
        let ConnectionTrafficSecrets::Aes128Gcm { key, iv } = secrets else {
            return Err(invalid_data("the TLS cipher is not AES-128-GCM"));
        };
        Ok(Self { key: Cipher::new(key.as_ref())?, iv: iv.as_ref().try_into().map_err(invalid_data)?, next })
    }

    fn next_nonce(&mut self) -> Nonce {
        let number = u128::from(self.next).to_be_bytes();
        self.next += 1;
        let number = &number[number.len() - self.iv.len()..];
        std::array::from_fn(|at| self.iv[at] ^ number[at])
    }

    fn seal(&mut self, kind: ContentType, clear: &[u8], room: &mut &mut [u8]) -> io::Result<()> {
        let record = room.split_off_mut(..clear.len() + OVERHEAD_BYTES).expect("the room has been checked");
        let (header, body) = record.split_at_mut(HEADER_BYTES);
        header[..HEADER_START.len()].copy_from_slice(&HEADER_START);
        header[HEADER_START.len()..].copy_from_slice(&(body.len() as u16).to_be_bytes());
        let nonce = self.next_nonce();
        let sealed = self.key.seal(nonce, header, clear, kind.into(), body);
        sealed.ok_or_else(|| io::Error::other(rustls::Error::EncryptError))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::time::Duration;

    use rustls::ClientConnection;
    use tensorkeel_trust::{Authority, Credentials, Role};

    use super::*;
    use crate::tls::{Payloads, Security, member_name};

    /// A caller that is rustls throughout, and a callee's records.
    fn connected() -> (ClientConnection, Records) {
        let dir = tempfile::tempdir().unwrap();
        let (authority, node) = (Authority::open(dir.path()).unwrap(), dir.path().join("node"));
        authority.issue(Role::Node, Duration::from_hours(1), &node).unwrap();
        let security = Security::new(&Credentials::load(&node).unwrap(), Payloads::Encrypted).unwrap();
        let config = security.0.state.lock().0.client.clone();
        let mut caller = ClientConnection::new(config, member_name()).unwrap();
        let mut callee = security.callee(&[]).unwrap();
        while callee.is_handshaking() {
            callee.open(&mut sent_by(&mut caller), &mut Vec::new()).unwrap();
            give(&mut caller, &callee.take_unsent());
        }
        caller.set_buffer_limit(None);
        (caller, callee.into_records().unwrap())
    }

    fn sent_by(caller: &mut ClientConnection) -> Vec<u8> {
        let mut wire = Vec::new();
        while caller.wants_write() {
            caller.write_tls(&mut wire).unwrap();
        }
        wire
    }

    /// Returns what the caller has read.
    fn give(caller: &mut ClientConnection, mut wire: &[u8]) -> Vec<u8> {
        let mut clear = Vec::new();
        while !wire.is_empty() {
            caller.read_tls(&mut wire).unwrap();
            caller.process_new_packets().unwrap();
            assert_eq!(
                caller.reader().read_to_end(&mut clear).unwrap_err().kind(),
                io::ErrorKind::WouldBlock
            );
        }
        clear
    }

    fn seal(records: &mut Records, mut clear: &[u8]) -> Vec<u8> {
        let mut wire = vec![0; clear.len() + 1000];
        let mut room = &mut wire[..];
        while !clear.is_empty() {
            assert!(records.seal(&mut clear, &mut room).unwrap());
        }
        let unused = room.len();
        wire.truncate(wire.len() - unused);
        wire
    }

    fn open(records: &mut Records, mut wire: &mut [u8], room_bytes: usize) -> io::Result<Vec<u8>> {
        let mut clear = Vec::new();
        while let Some(len) = Records::record_bytes(wire)? {
            let (mut room, mut rest) = (vec![0; room_bytes], Vec::new());
            let record = wire.split_off_mut(..len).ok_or(io::ErrorKind::UnexpectedEof)?;
            let count = records.open(record, &mut room, &mut rest)?;
            clear.extend(room[..count].iter().chain(&rest));
        }
        Ok(clear)
    }

    /// It ends in zeros, as padding would.
    fn text(len: usize) -> Vec<u8> {
        (0..len).rev().map(|at| (at / 3) as u8).collect()
    }

    #[test]
    fn rustls_and_these_records_understand_each_other_whatever_room_the_reader_has() {
        let (mut caller, mut callee) = connected();
        for len in [1, 100, MAX_CLEAR_BYTES, MAX_CLEAR_BYTES + 1, 70_000] {
            let wire = seal(&mut callee, &text(len));
            assert!(wire.len() == Records::sealed_bytes(len) && give(&mut caller, &wire) == text(len));
            for room in [0, 1, 100, 101, MAX_CLEAR_BYTES, MAX_CLEAR_BYTES + 1] {
                caller.writer().write_all(&text(len)).unwrap();
                assert!(open(&mut callee, &mut sent_by(&mut caller), room).unwrap() == text(len));
            }
        }
    }

    #[test]
    fn a_key_is_changed_at_its_limit_and_when_the_peer_asks() {
        let (mut caller, mut callee) = connected();
        callee.last_of_key = 3;
        assert!(
            give(&mut caller, &seal(&mut callee, &text(5 * MAX_CLEAR_BYTES))) == text(5 * MAX_CLEAR_BYTES)
        );
        assert_eq!((callee.sending.next, callee.last_of_key), (2, RECORDS_PER_KEY - 1));

        caller.refresh_traffic_keys().unwrap();
        caller.writer().write_all(b"under the next key").unwrap();
        assert_eq!(open(&mut callee, &mut sent_by(&mut caller), 100).unwrap(), b"under the next key");
        assert_eq!(give(&mut caller, &seal(&mut callee, b"and back")), b"and back");
        assert_eq!(callee.sending.next, 1);
    }

    #[test]
    fn a_record_that_is_altered_or_repeated_is_refused() {
        let (mut caller, mut callee) = connected();
        caller.writer().write_all(b"payload").unwrap();
        let wire = sent_by(&mut caller);
        for (at, room) in (0..wire.len()).flat_map(|at| [(at, 0), (at, 100)]) {
            let mut altered = wire.clone();
            altered[at] ^= 1;
            assert!(open(&mut callee, &mut altered, room).is_err(), "byte {at}");
            callee.receiving.next = 0;
        }
        assert_eq!(open(&mut callee, &mut wire.clone(), 100).unwrap(), b"payload");
        assert!(open(&mut callee, &mut wire.clone(), 100).is_err());
    }
}
