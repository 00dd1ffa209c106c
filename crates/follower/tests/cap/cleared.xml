<?xml version="1.0" encoding="UTF-8"?>
<alert xmlns="urn:oasis:names:tc:emergency:cap:1.2">
  <identifier>tidewatch-69200abf-1-r</identifier>
  <sender>a@b</sender>
  <sent>2027-01-15T08:01:00-00:00</sent>
  <status>Test</status>
  <msgType>Update</msgType>
  <scope>Public</scope>
  <references>a@b,tidewatch-69200abf-0-r,2027-01-15T08:00:00-00:00</references>
  <info>
    <category>Met</category>
    <event>Flood</event>
    <responseType>AllClear</responseType>
    <urgency>Past</urgency>
    <severity>Unknown</severity>
    <certainty>Observed</certainty>
    <headline>All clear: Ford &lt;closed&gt; &amp; flooded</headline>
    <description>The level is back to 2.5 m or less at gauge-0 (2.2 m).</description>
    <parameter>
      <valueName>network</valueName>
      <value>69200abfda9ea702314d7c49bda9af77875938735c63282097c4797168c8d391</value>
    </parameter>
    <parameter>
      <valueName>index</valueName>
      <value>1</value>
    </parameter>
    <parameter>
      <valueName>rule</valueName>
      <value>r</value>
    </parameter>
    <resource>
      <resourceDesc>Tidewatch receipts</resourceDesc>
      <mimeType>application/json</mimeType>
      <size>455</size>
      <derefUri>W3siZW50cnkiOiIwMTAwMDAwMDAwMDEwMDAwMDAwMDAwMDAwMDAwNTA1YzE4YTMwMTAwMDAwMTAxZmUwNTAxMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwMDAwIiwiaW5kZXgiOjAsInBhdGgiOltdLCJzZWFsIjp7ImhlYWQiOnsicm91bmQiOjEsInNpemUiOjEsInJvb3QiOiJmMGE4YThlZmIyOWJlMzk5NTc3YWUzNDdhMWVlOThiOGJjN2Y3YjhhYmUyNjdhOTc2OTY3NmNiMWUzMWQ3MzVhIn0sInNpZ25lcnMiOiIwNyIsInNpZ25hdHVyZSI6Ijk4N2MxMTc1ZDFlOGM2YjE1ZjVlMzY1NzA0NmM0Yzk3ZGRlODc3N2E5NDNkNjFlNWQ0MWYyZTc1NzZhYjk0NjFmYzRlOWJjZTlkMzBhZjRkMzUxOGE5NmU0MjMyMTU4ZiJ9fV0=</derefUri>
    </resource>
    <area>
      <areaDesc>valley</areaDesc>
    </area>
  </info>
</alert>
