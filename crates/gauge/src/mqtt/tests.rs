use std::io::{Read, Write};
use std::net::TcpListener;

use tokio::sync::oneshot;

use super::*;

/// The gauge is slow to take the messages, so its acknowledgement meets a connection that is long gone.
#[tokio::test]
async fn a_write_that_fails_costs_no_message_that_has_come() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broker = listener.local_addr().unwrap().to_string().parse().unwrap();
    let (gone, is_gone) = oneshot::channel();
    std::thread::spawn(move || {
        let (mut stream, mut bytes) = (listener.accept().unwrap().0, [0; 512]);
        stream.set_nodelay(true).unwrap();
        assert!(stream.read(&mut bytes).unwrap() > 0);
        stream.write_all(&[0x20, 3, 0, 0, 0]).unwrap();
        assert!(stream.read(&mut bytes).unwrap() > 0);
        let rest = [0x30, 5, 0, 1, b't', 0, b'2'].repeat(99);
        stream.write_all(&[&[0x32, 7, 0, 1, b't', 0, 1, 0, b'1'][..], &rest].concat()).unwrap();
        drop(stream);
        gone.send(())
    });
    let (gauge, mut deliveries) = mpsc::channel(1);
    let subscription = Subscription { broker, client_id: Some("gauge".into()), topic: "t".into() };
    let (_stop, stopped) = watch::channel(false);
    tokio::spawn(listen(subscription, Declaration::default(), Saved::default(), gauge, stopped));
    let Some(Delivery::Message(topics)) = deliveries.recv().await else { panic!("no topics") };
    (topics.stored)();
    is_gone.await.unwrap();

    let mut count = 0;
    while let Some(Delivery::Message(message)) = deliveries.recv().await {
        (message.stored)();
        count += 1;
    }
    assert_eq!(count, 100);
}

/// If each message waited for its own sync, a slow disk would keep acknowledgements and pings from the broker.
/// It would hang up and send the same messages again, and the gauge would sign them again, without end.
#[tokio::test]
async fn the_connection_is_served_while_messages_wait_for_the_disk() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broker = listener.local_addr().unwrap().to_string().parse().unwrap();
    let (finished, acknowledged) = oneshot::channel();
    std::thread::spawn(move || {
        let (mut stream, mut bytes, mut heard) = (listener.accept().unwrap().0, [0; 512], Vec::new());
        assert!(stream.read(&mut bytes).unwrap() > 0);
        let (connack, publish) = ([0x20, 3, 0, 0, 0], |id| [0x32, 7, 0, 1, b't', 0, id, 0, b'1']);
        stream.write_all(&[&connack[..], &publish(1), &publish(2)].concat()).unwrap();
        let has_puback = |heard: &[u8], id| heard.windows(4).any(|it| it[0] == 0x40 && it[2..] == [0, id]);
        while !has_puback(&heard, 1) {
            let count = stream.read(&mut bytes).unwrap();
            assert!(count > 0, "the gauge hung up");
            heard.extend(&bytes[..count]);
        }
        finished.send(has_puback(&heard, 2))
    });
    let (gauge, mut deliveries) = mpsc::channel(8);
    let subscription = Subscription { broker, client_id: Some("gauge".into()), topic: "t".into() };
    let (_stop, stopped) = watch::channel(false);
    tokio::spawn(listen(subscription, Declaration::default(), Saved::default(), gauge, stopped));
    let Some(Delivery::Message(topics)) = deliveries.recv().await else { panic!("no topics") };
    (topics.stored)();

    let mut waiting = Vec::new();
    while waiting.len() < 2 {
        let next = tokio::time::timeout(Duration::from_secs(30), deliveries.recv()).await;
        if let Delivery::Message(message) = next.expect("the second waits for the first").unwrap() {
            waiting.push(message.stored);
        }
    }
    waiting.remove(0)();
    assert_eq!(acknowledged.await, Ok(false), "only what is on disk is acknowledged");
}

/// Earlier releases noted only the topics. Under a subscription of MQTT 5, the retain flag is on new messages too.
#[tokio::test]
async fn a_retained_message_is_taken_from_an_inherited_session_whose_broker_has_dropped_version_5() {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let broker = listener.local_addr().unwrap().to_string().parse().unwrap();
    std::thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            let mut hello = [0; 512];
            if stream.read(&mut hello).is_ok_and(|_| hello[8] == 4) {
                let [retained, plain] = [(0x33, 1), (0x32, 2)].map(|(flags, id)| {
                    [&[flags, 28, 0, 1, b't', 0, id], format!("time=170000000{id},level={id}").as_bytes()]
                        .concat()
                });
                stream.write_all(&[&[0x20, 2, 1, 0][..], &retained, &plain].concat()).unwrap();
                stream.read_to_end(&mut Vec::new()).ok();
            }
        }
    });
    let (gauge, mut deliveries) = mpsc::channel(8);
    let subscription = Subscription { broker, client_id: Some("gauge".into()), topic: "t".into() };
    let ((_stop, stopped), saved) =
        (watch::channel(false), Saved { session: "t".into(), ..Saved::default() });
    tokio::spawn(listen(subscription, Declaration::default(), saved, gauge, stopped));
    loop {
        let Delivery::Message(message) = deliveries.recv().await.unwrap() else { continue };
        (message.stored)();
        if let Some(row) = message.rows.rows.first() {
            return assert_eq!(row.sample.measurements[0].value, 1);
        }
    }
}
