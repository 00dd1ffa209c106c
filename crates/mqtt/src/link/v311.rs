//! The packets of MQTT 3.1.1.

use bytes::BytesMut;
use rumqttc_v4::mqttbytes::QoS;
use rumqttc_v4::mqttbytes::v4::{
    Connect, ConnectAuth, ConnectReturnCode, Packet, PubAck, Subscribe, SubscribeReasonCode, Unsubscribe,
};

use super::{Answer, Event, Hello, Incoming, LinkError, Message, Request, Welcome, malformed};
use crate::{Broker, KEEP_ALIVE_S};

pub(super) fn write_hello(broker: &Broker, hello: &Hello, to: &mut BytesMut) -> Result<(), LinkError> {
    let mut connect = Connect::new(&hello.client_id);
    connect.keep_alive = KEEP_ALIVE_S;
    connect.clean_session = hello.expiry_s == 0;
    if let Some((username, password)) = broker.login.clone() {
        connect.auth = ConnectAuth::UsernamePassword { username, password: password.into() };
    }
    put(&Packet::Connect(connect), to)
}

pub(super) fn write(request: Request, to: &mut BytesMut) -> Result<(), LinkError> {
    let packet = match request {
        Request::Subscribe(pkid, filter, _) => {
            Packet::Subscribe(Subscribe { pkid, ..Subscribe::new(filter, QoS::AtLeastOnce) })
        }
        Request::Unsubscribe(pkid, filter) => {
            Packet::Unsubscribe(Unsubscribe { pkid, ..Unsubscribe::new(filter) })
        }
        Request::Acknowledge(id) => Packet::PubAck(PubAck::new(id)),
        Request::Ping => Packet::PingReq,
    };
    put(&packet, to)
}

fn put(packet: &Packet, to: &mut BytesMut) -> Result<(), LinkError> {
    Ok(packet.write(to, usize::MAX).map(drop).map_err(std::io::Error::other)?)
}

pub(super) fn read(mut bytes: BytesMut) -> Result<Incoming, LinkError> {
    Ok(Incoming::Event(match Packet::read(&mut bytes, usize::MAX).map_err(malformed)? {
        Packet::ConnAck(answer) => {
            let has_session = answer.session_present;
            let welcome = Welcome {
                has_session,
                is_version_5: false,
                has_labels: false,
                expiry_s: None,
                keep_alive_s: KEEP_ALIVE_S,
            };
            return match answer.code {
                ConnectReturnCode::Success => Ok(Incoming::Welcome(welcome)),
                ConnectReturnCode::RefusedProtocolVersion => Err(LinkError::Version),
                code => Err(LinkError::Refused(format!("{code:?}"))),
            };
        }
        Packet::Publish(message) => Event::Message(Message {
            id: (message.qos != QoS::AtMostOnce).then_some(message.pkid),
            is_repeat: message.dup,
            is_retained: false,
            is_old: message.retain,
            labels: Vec::new(),
            topic: message.topic,
            payload: message.payload,
        }),
        Packet::SubAck(answer) => Event::Answer(
            answer.pkid,
            match answer.return_codes[..] {
                [SubscribeReasonCode::Success(QoS::AtMostOnce)] => Answer::AtMostOnce,
                [SubscribeReasonCode::Success(_)] => Answer::Granted,
                _ => Answer::Refused("Failure".into()),
            },
        ),
        Packet::UnsubAck(answer) => Event::Answer(answer.pkid, Answer::Granted),
        Packet::PingResp => Event::Pong,
        other => return Err(malformed(format!("an unasked {:?}", other.packet_type()))),
    }))
}
